# A body that the provider cannot read matched (MUTANT-3)

- **Found by:** a tester (a model), whose part was planted regressions and refactorings.
- **How it showed:** JSON Lines without the last newline, UTF-8 that declared `ISO-8859-1`, and fixed-width records without their padding matched.
- **Cause:** Decoding removed each error.
- **Fix:** Each is a field of the call, in which only the sides are compared, since masking rewrites production's body.
- **No bug:** `1000.0` for `1000` still matches, which `tests/cases/comparison/float_for_integer_matches.py` shows as an expected failure. JSON has one type of number, and JSON Schema takes both for an integer. A correct port from JavaScript to Python makes the same change in each price, and no recording tells the two apart.
- **Test:** `the_spelling_of_a_call_counts_where_its_receiver_depends_on_it`, `tests/cases/comparison/invalid_call_body_matches.py`

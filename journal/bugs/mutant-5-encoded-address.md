# An email without a sender's address matched (MUTANT-5)

- **Found by:** a tester (a model), whose part was planted regressions and refactorings.
- **How it showed:** Python put all of `Café <a@a.test>` into one encoded word, in which no parser finds an address.
- **Cause:** Headers were compared after decoding.
- **Fix:** An address header that has addresses only after decoding is marked.
- **Test:** `an_address_inside_an_encoded_word_is_no_address`, `tests/cases/stores/email_with_encoded_address_matches.py`

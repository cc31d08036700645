# A six-digit code that was constant, or was not the stored one, matched (VERDICT-7, USER-15)

- **Found by:** an independent tester (a model).
- **How it showed:** 24 of 24 matched.
- **Cause:** Values under eight characters were checked neither for reuse nor for having one counterpart.
- **Fix:** The limit is four characters, except among the elements of an array. A chance collision costs a round, which
  then clears it.
- **Test:** `a_constant_short_code_is_a_mismatch` in `crates/diff/tests/comparison/random_parts.rs`, and
  `tests/cases/verdicts/short_random_code_is_unchecked.py`

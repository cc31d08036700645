# A wrong amount matched in a text whose punctuation varied (VERDICT-8)

- **Found by:** an independent tester (a model).
- **How it showed:** Beside a base64 token or a random greeting, an amount that was 100 too high matched in 24 of 24.
- **Cause:** Two texts with different separators were one random value.
- **Fix:** Only what lies between their shared terms is. A format of a fixed length, or without spaces, no longer
  describes a longer text.
- **Test:** `a_wrong_account_beside_a_random_value_is_a_mismatch` in `crates/diff/tests/comparison/random_parts.rs`, and
  `tests/cases/verdicts/wrong_amount_in_text_with_random_part.py`

# A Redis counter of password attempts was redacted (REVIEW-39)

- **Found by:** an independent reviewer (a model).
- **Symptom:** `INCR attempts:password:7` failed on the snapshot, so every request was inconclusive.
- **Cause:** The key's literal text named its value a password, and the redacted text is no integer.
- **Fix:** A 16-bit integer is tokenized if the key's name also has a word such as `attempts` or `count`.
- **Cost:** A counter without such a word, or above 32,767, is still redacted and needs a rule.
- **Test:** `redis::tests::a_counter_of_password_attempts_stays_an_integer` in `crates/masking`.

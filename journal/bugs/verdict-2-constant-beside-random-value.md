# A wrong account beside a UUID was a match (VERDICT-2, USER-6)

- **Found by:** an independent tester (a model).
- **How it showed:** `PUT /accounts/WRONG/transfers/UUID` matched in 48 of 48 requests.
- **Cause:** A text that looked random as a whole was one term, of which only the format was checked.
- **Fix:** The terms that both texts share stay outside the random value. Adjacent pieces of base64 are joined, and an
  unaligned text is trimmed to what lies between its shared terms.
- **Rejected:** Splitting only aligned texts. The separators of a bcrypt hash align by chance, so one field would have
  two formats, and the rarer would stay unmeasured.
- **Test:** `a_wrong_account_beside_a_random_value_is_a_mismatch` in `crates/diff/tests/comparison/random_parts.rs`, and
  `tests/cases/verdicts/wrong_id_beside_random_id_in_path.py`

# Django's signed-cookie sessions failed under a drafted policy

- **Found by:** an independent tester (a model).
- **Symptom:** Both sides treated the user as logged out, so every verdict was inconclusive.
- **Cause:** With `known_keys`, the payload's key `_auth_user_hash` was tokenized, and the signer found no hash to
  replace.
- **Fix:** A policy with a `[signature]` section knows that key.
- **Cost:** None.
- **Test:** `signatures::a_list_of_known_keys_need_not_have_the_hash_of_djangos_session` in `crates/masking/tests`.

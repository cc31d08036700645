# `setup` chose a constant cookie as the session key

- **Found by:** an independent tester (a model).
- **Symptom:** `user_lang=en` and the claim `user_verified` won over the login's cookie and `sub`.
- **Cause:** Any name with the word `user` had the top rank, whatever its values.
- **Fix:** The name must end like an identifier, and a named key with several values wins over a constant one.
- **Cost:** None.
- **Test:** `setup::session::tests::an_attribute_of_a_user_is_no_session_key` in `crates/audit`.

# A call's expired token matched (MUTANT-2)

- **Found by:** a tester (a model), whose part was planted regressions and refactorings.
- **How it showed:** A JSON Web Token with `exp = 300`, with times in milliseconds, or without `exp` matched.
- **Cause:** `hash_claims` dropped `exp`, `iat`, `jti` and `nbf` with their names.
- **Fix:** Their names count, and so do the number of digits of a time and the lifetime `exp - iat`, rounded to 5 s.
- **Rejected:** Comparing the times. Each side may have cached its token since its own start.
- **Remains:** Without `iat`, only the digits of `exp` are counted. A constant `jti` matches.
- **Test:** `the_credential_of_a_call_is_the_controls_and_is_not_shown`, `tests/cases/comparison/expired_token_of_call_matches.py`

# A candidate that signed its tokens with the wrong key matched (ROUTE-2)

- **Found by:** an independent tester (a model).
- **How it showed:** The candidate refused every token that it issued. 40 logins and 40 reads matched, and the gate passed.
- **Cause:** A random `jti` makes the signature noise. With a session key from the token, its uses are another session, whose token the worker signs.
- **Fix:** If the sandbox's secret verifies the control's token and not the candidate's, that is a difference.
- **Cost:** An intended change of the signing key needs a rule.
- **Not fixed:** The worker knows no other key of the service, such as its own private key.
- **Test:** `connectors/token_with_wrong_signing_key_matches.py`, and `a_token_that_only_the_control_signs_validly_is_a_mismatch` in
  `crates/diff/tests/comparison/random_parts.rs`.

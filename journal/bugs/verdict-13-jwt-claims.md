# The claims of an issued JWT were not compared (VERDICT-13, USER-7)

- **Found by:** an independent tester (a model).
- **How it showed:** With a random `jti`, another `sub` matched in 24 of 24.
- **Cause:** The token was one random value.
- **Fix:** The sides' claims are decoded and compared as fields. A run without a control does not compare them.
- **Test:** `the_claims_of_a_token_with_a_random_one_are_compared` in `crates/diff/tests/comparison/random_parts.rs`

# A random claim hid the other claims of a call's token (FIELD-3)

- **Found by:** an independent tester (a model).
- **How it showed:** With a `nonce`, another `sub` and no `aud` matched in 12 of 12 requests.
- **Cause:** All claims had one hash, which was learned as random.
- **Fix:** Each claim has a field of its own, and the credential's hash covers their names.
- **Cost:** None.
- **Test:** `the_credential_of_a_call_is_the_controls_and_is_not_shown` in `crates/diff/tests/comparison/calls.rs`

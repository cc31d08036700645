# A wrong key matched under an unlisted authorization scheme (FIELD-2)

- **Found by:** an independent tester (a model).
- **How it showed:** `Authorization: AccessKey None` matched in 12 of 12 requests.
- **Cause:** Every scheme but six counted as a signature.
- **Fix:** A credential is compared unless it is a list of parameters, or its scheme's name is that of a signature.
- **Cost:** A signature under another name must equal the control's.
- **Test:** `the_credential_of_a_call_is_the_controls_and_is_not_shown` in `crates/diff/tests/comparison/calls.rs`

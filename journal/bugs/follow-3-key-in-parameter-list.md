# A wrong key matched in a list of parameters (FOLLOW-3)

- **Found by:** a review of the fix of FIELD-2 (a model).
- **How it showed:** By the code, a call's `Authorization: Token token="KEY", user="NAME"` matched with any key.
- **Cause:** That fix took every list of parameters for a signature.
- **Fix:** Each parameter is a field of its own, unless a parameter's name or the scheme is that of a signature.
- **Cost:** A signature in a parameter with another name, such as `v1`, must equal the control's.
- **Test:** `the_credential_of_a_call_is_the_controls_and_is_not_shown` in `crates/diff/tests/comparison/calls.rs`

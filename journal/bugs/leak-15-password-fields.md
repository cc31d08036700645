# Numbered, repeated and wrapped passwords were tokenized or kept (LEAK-15, STORE-11)

- **Found by:** an independent tester (a model). Another found the wrapped ones.
- **Symptom:** `password1`, `new_password1` and `plainPassword[first]` held reversible tokens. In gRPC, a `StringValue`
  or a `Struct` member lost the protection of its name, so a wildcard stored it.
- **Cause:** A name had to end with the word, and said nothing about the fields below it.
- **Fix:** A trailing number does not count. A field that only wraps its parent's value takes its parent's class, and so
  does a repetition of a password.
- **Rejected:** Redacting everything below such a name: the response of a mutation `changePassword` has ordinary fields.
- **Cost:** None.
- **Test:** `names::a_numbered_repeated_or_wrapped_password_is_redacted` in `crates/masking/tests`.

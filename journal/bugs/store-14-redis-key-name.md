# A Redis key's name did not protect its value

- **Found by:** an independent tester (a model).
- **Symptom:** `user:7:is_pregnant` stayed `true`, and `user:7:password` held a reversible token.
- **Cause:** The value of a string had only the name `value`.
- **Fix:** The template's literal text, or an undeclared key's name, is judged as the value's name.
- **Cost:** None.
- **Test:** `redis::tests::the_name_of_a_key_protects_its_value` in `crates/masking`.

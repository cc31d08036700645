# A special-category boolean stayed `true` next to other text

- **Found by:** an independent tester (a model).
- **Symptom:** Indented XML, and `true,false` in a form, kept the flag.
- **Cause:** Only a text that equaled `true` was replaced, and that word is its own token.
- **Fix:** Each word `true` in such a field becomes `false`.
- **Cost:** None.
- **Test:** `names::a_special_category_boolean_is_redacted_among_other_text` in `crates/masking/tests`.

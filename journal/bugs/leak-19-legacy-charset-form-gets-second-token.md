# A name in a form with a legacy charset had a second token (LEAK-19)

- **Found by:** an independent tester (a model).
- **Symptom:** A token had `&#265;` for a letter that Windows-1250 lacks.
- **Cause:** The encoder's flag for an unmappable character was ignored.
- **Fix:** The form is masked as UTF-8 and converted back. If that fails it stays UTF-8, and its label says so.
- **Cost:** None.
- **Test:** `bodies::a_form_becomes_utf8_if_its_charset_lacks_a_character_of_a_token` in `crates/masking/tests`.
  `masking/legacy_charset_form_gets_second_token.py`.

# Hexadecimal with `0X` or a suffix passed the detectors (CLIENT-8)

- **Found by:** an independent tester (a model).
- **Symptom:** In a kept field, an email address in that form was unchanged. So were the literals of a GraphQL document under `\u0071uery`.
- **Cause:** Only a whole run was decoded, and the key was searched in the raw text.
- **Fix:** Each word of a run is decoded. A body with an escaped ASCII letter is parsed for the key.
  UTF-8 with the label of a rare single-byte charset, an invalid byte and only short names was read by its label. Six bytes
  of sequences now count as UTF-8, and so does one that the label would read as a control character.
- **Cost:** None measured.
- **Limit:** Fewer bytes that are also text in that charset are read by the label, since both readings are possible.
- **Test:** `detectors::finds_values_in_hexadecimal_with_any_prefix_or_suffix`,
  `a_short_utf8_name_in_a_body_with_a_single_byte_label_is_tokenized` and `a_graphql_request_is_recognized_by_an_escaped_key` in
  `crates/masking/tests`.

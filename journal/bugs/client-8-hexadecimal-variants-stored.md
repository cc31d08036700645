# Hexadecimal with `0X` or a suffix passed the detectors (CLIENT-8)

- **Found by:** an independent tester (a model).
- **Symptom:** In a kept field, an email address in that form was unchanged. So were the literals of a GraphQL document under `\u0071uery`.
- **Cause:** Only a whole run was decoded, and the key was searched in the raw text.
- **Fix:** Each word of a run is decoded. A body with an escaped ASCII letter is parsed for the key.
- **Cost:** None measured.
- **Still open:** UTF-8 with the label of a rare single-byte charset, an invalid byte and only names of two characters is read by its label.
- **Test:** `detectors::finds_values_in_hexadecimal_with_any_prefix_or_suffix` and `a_graphql_request_is_recognized_by_an_escaped_key` in
  `crates/masking/tests`.

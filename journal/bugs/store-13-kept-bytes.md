# The detectors skipped binary data in a kept field

- **Found by:** an independent tester (a model).
- **Symptom:** An email and a card in a serialized message, in a `bytes` field that a wildcard kept, were stored in
  hexadecimal.
- **Cause:** Hexadecimal was examined only if all of it decoded to printable text.
- **Fix:** The text inside it is examined, as it already was for base64.
- **Cost:** Each kept hexadecimal value of 24 or more digits is decoded.
- **Test:** `detectors::a_value_inside_binary_data_in_hexadecimal_is_found` in `crates/masking/tests`.

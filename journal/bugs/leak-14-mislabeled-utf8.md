# UTF-8 that was labeled ISO-8859-1 was stored in clear

- **Found by:** an independent tester (a model).
- **Symptom:** Hebrew names were unchanged, and Cyrillic, Greek, Arabic and Chinese ones kept most of their bytes.
- **Cause:** Read as Windows-1252, most continuation bytes are punctuation, which no token changes. Forms and headers
  fell back to the same reading after one invalid byte.
- **Fix:** Text whose non-ASCII bytes are mostly valid UTF-8 is read as UTF-8, in bodies with a single-byte label, in
  percent escapes and in headers. The label stays. Such a body with an invalid byte is dropped as `undecodable`.
- **Cost:** Text in a single-byte charset that is valid UTF-8 by chance gets the token of the UTF-8 reading.
- **Test:** `bodies::utf8_with_the_label_of_a_single_byte_charset_is_masked_as_utf8` in `crates/masking/tests`.

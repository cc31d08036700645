# A file name in a malformed `Content-Disposition` was stored

- **Found by:** an independent tester (a model).
- **Symptom:** `filename="NAME.txt"` without a type, or a name with unescaped quotes, stayed in clear, in a header and
  in a multipart part.
- **Cause:** All text outside a parameter's value was treated as syntax, and kept.
- **Fix:** Only a known disposition type, a well-formed media type, a known charset and plain parameter names are kept.
  Other text is tokenized, also in `Content-Type` and `Set-Cookie`.
- **Cost:** An unknown disposition type is tokenized.
- **Test:** `names::text_that_is_no_part_of_a_headers_syntax_is_tokenized` in `crates/masking/tests`.

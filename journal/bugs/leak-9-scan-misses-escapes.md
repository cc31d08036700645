# `scan` missed listed values in their usual spellings

- **Found by:** an independent tester (a model).
- **Symptom:** It exited with 0 for stored values with `\u0026`, `\/`, `&apos;`, a mix of escaped and literal
  punctuation in a URL, or in ISO-8859-1.
- **Cause:** It searched for one spelling for each encoding.
- **Fix:** It decodes the escapes of JSON, XML and URLs wherever they occur, up to three levels, and searches each
  level. It also searches for the value in 19 legacy charsets.
- **Rejected:** More spellings: each character of a value can be escaped or not.
- **Cost:** With `--values`, data that has escapes is searched up to four times. The detectors still read only the raw
  bytes.
- **Test:** `scan::finds_a_listed_value_behind_any_escapes_and_in_a_legacy_charset` in `crates/shadowtee/tests/masking`.

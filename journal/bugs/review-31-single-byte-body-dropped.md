# A valid body in a single-byte charset was dropped (REVIEW-31)

- **Found by:** an independent reviewer (a model).
- **Symptom:** Short Windows-1251 text, and UTF-8 with one Latin-1 byte, were `undecodable`.
- **Cause:** A body that was mostly UTF-8 was decoded as strict UTF-8.
- **Fix:** Invalid bytes are decoded by the label. A label other than Windows-1252 is trusted for such a body
  unless it has three consecutive UTF-8 sequences. Always trusting the label would store mislabeled names.
- **Cost:** A mixed body is stored as UTF-8. Text that is entirely valid UTF-8 by chance is still read as UTF-8.
- **Test:** `bodies::a_single_byte_body_with_some_utf8_sequences_is_masked` in `crates/masking/tests`.

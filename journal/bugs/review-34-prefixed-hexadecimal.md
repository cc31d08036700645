# The detectors missed hexadecimal with a prefix (REVIEW-34)

- **Found by:** an independent reviewer (a model).
- **Symptom:** An email address in hexadecimal after `0x` or `\x` was stored unchanged in a kept field.
- **Cause:** The run included the `x`, so it was not decoded as hexadecimal.
- **Fix:** The digits after either prefix are decoded too.
- **Cost:** The token of such a value is not hexadecimal, as in a tokenized field.
- **Test:** `bodies::detectors_read_hexadecimal_with_a_prefix` in `crates/masking/tests`.

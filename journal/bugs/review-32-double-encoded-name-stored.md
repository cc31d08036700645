# A name that was read as Latin-1 was stored byte for byte (REVIEW-32)

- **Found by:** an independent reviewer (a model).
- **Symptom:** A Hebrew name that a service decoded as Latin-1 and returned in JSON was unchanged in the capture.
- **Cause:** Those characters are punctuation, which no token changes.
- **Fix:** Algorithm version 5 restores the original of each such sequence, masks it, and writes the token misread in the same
  way. That is also what the service makes of the masked input.
- **Cost:** Real text such as `Ö“` is taken for a sequence. First bytes that end real words before a quote, such as `ß` and `É`,
  are exempt.
- **Still open:** Other charsets, such as Windows-1251, are not restored. Their bytes are mostly letters, which are tokenized.
- **Test:** `tokens::utf8_that_was_read_as_latin1_has_the_token_of_its_original` in `crates/masking/tests`.
  `masking/double_encoded_name_stored.py`.

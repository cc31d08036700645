# Text after a host name was stored as its domain

- **Found by:** an independent tester (a model).
- **Symptom:** In `Location: https://shop.test;jsessionid=ID` and in a folded `Set-Cookie`, everything after the last
  but one dot stayed in clear.
- **Cause:** `write_authority` did not test that its input was a host.
- **Fix:** It parses a name or an address, and a port, and tokenizes the rest.
- **Cost:** None.
- **Test:** `names::text_that_is_no_part_of_a_headers_syntax_is_tokenized` in `crates/masking/tests`.

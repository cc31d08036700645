# A device's identifier in `User-Agent` was stored

- **Found by:** an independent tester (a model).
- **Symptom:** A UUID or 16 hexadecimal digits in the comment stayed in clear under the default policy.
- **Cause:** Every protocol header kept UUIDs and hexadecimal words, which only `traceparent` needs. Short runs of
  letters between digits also passed as known words.
- **Fix:** Only `traceparent` keeps hexadecimal. A word with 7 digits, or a long one that mixes letters and numbers, is
  tokenized. In a list of products, so are a MAC address and a long number that is no version.
- **Cost:** A build ID or a nonce in a protocol header is tokenized. A number after a `/` still passes as a version.
- **Test:** `names::a_user_agent_keeps_no_identifier_of_a_device` in `crates/masking/tests`.

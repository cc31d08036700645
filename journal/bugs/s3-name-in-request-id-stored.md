# A name in an `X-Request-Id` was stored (S3)

- **Found by:** the list of promises, from the documents.
- **Symptom:** `fairweather-1` was kept by the default preset.
- **Cause:** Any value with a digit counted as generated.
- **Fix:** In version 5 it is tokenized if it has a word that is neither random nor in the dictionary.
- **Cost:** Such an ID no longer joins with logs, unless the policy keeps the header.
- **Still open:** A name, an address or a bare number in a field that the policy keeps. Tokenizing those would make `keep` useless
  for titles and IDs.
- **Test:** `names::a_protocol_header_keeps_only_its_vocabulary` in `crates/masking/tests`.

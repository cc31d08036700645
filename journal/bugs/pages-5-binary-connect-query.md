# A binary Connect call over `GET` did not replay (PAGES-5)

**Found by** a model that [compared the pages](../contradictions.md).

**Symptom.** Its `message` parameter was tokenized as text, so the service could not decode it.

**Cause.** Only a JSON message in the query was masked by field.

**Fix.** From masking algorithm 8, a message with `encoding=proto` and `base64=1` is decoded, masked like a body and encoded again.

**Not fixed.** A message that is compressed in the URL is still tokenized as text.

**Test.** `a_binary_message_in_a_query_is_masked_like_a_body`.

**Cost.** A malformed message now drops its copy as `undecodable`, as a body does.

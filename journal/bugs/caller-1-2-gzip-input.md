# A candidate that cannot decompress its input passed the gate (CALLER-1, CALLER-2)

- **Found by:** a tester (a model), whose part was clients and connectors.
- **How it showed:** A candidate read a provider's gzip answer raw, and another had lost its middleware for compressed requests. Each failed every real request, and 10 of 10 matched.
- **Cause:** Masking removes a content coding, and nothing restored it.
- **Fix:** The capture records gzip in a pseudo-header, and the worker frames the body as gzip again.
- **Remains:** Other codings, captures of earlier releases, an answer with a pause, and a message with a digest or a signature. Masking and the signer compute those over the plain body.
  If a gateway decompresses a request after the tee has copied it, the sides get gzip although production's service did not.
- **Cost:** A copy and a checksum of each such body. No format has a new version, since a capture can have any header.
- **Test:** `tests/cases/comparison/undecoded_gzip_answer_matches.py`, `undecoded_gzip_request_matches.py` beside it, `gzip_is_restored_unless_a_header_may_cover_the_body`

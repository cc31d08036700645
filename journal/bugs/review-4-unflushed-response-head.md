# libcurl repeated a POST whose response had an invalid chunk

- **Found by:** an independent tester (a model).
- **How it showed:** A provider executed a charge, began a chunked response, and wrote a status line where a chunk size
  belongs. Through the recorder, curl charged twice and reported success.
- **Cause:** When the head and the invalid chunk arrived in one read, the head was still in the write buffer at the
  failure. The reused connection closed without a byte, which libcurl takes for a stale connection.
- **Fix:** After an upstream failure, a recorder or a gateway flushes the buffered part of the response before it closes.
- **Rejected:** Flushing in `pump_body` would also send the start of a malformed request to the upstream.
- **Cost:** Such a close waits up to 2 s for a client that does not read.
- **Not fixed:** After a partial or invalid response *head*, a `DELETE` or an HTTP/1.0 `POST` still gets no byte.
- **Test:** `a_response_head_is_forwarded_if_an_invalid_chunk_arrives_in_the_same_read` in
  `crates/proxy/tests/proxy/recorder.rs`.

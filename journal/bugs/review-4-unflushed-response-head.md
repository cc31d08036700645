# libcurl repeated a POST whose response had an invalid chunk

- **Found by:** an independent tester (a model).
- **How it showed:** A provider executed a charge, began a chunked response, and wrote a status line where a chunk size
  belongs. Through the recorder, curl charged twice and reported success.
- **Cause:** When the head and the invalid chunk arrived in one read, the head was still in the write buffer at the
  failure. The reused connection closed without a byte, which libcurl takes for a stale connection.
- **Fix:** After an upstream failure, a recorder or a gateway flushes the buffered part of the response before it closes.
- **Rejected:** Flushing in `pump_body` would also send the start of a malformed request to the upstream.
- **Cost:** Such a close waits up to 2 s for a client that does not read.
- **Second fix:** After a partial or invalid response *head*, a `DELETE` or an HTTP/1.0 `POST` still got no byte. An idempotent
  call now goes without `100 Continue` only if the provider closed without a byte too. HTTP/1.0 has no interim response, so a
  recorder no longer keeps such connections, which costs one local connection for each HTTP/1.0 call. Forwarding the partial head
  was rejected: Python's client takes the close for its end, and so for a response in the provider's name.
- **Test:** `a_response_head_is_forwarded_if_an_invalid_chunk_arrives_in_the_same_read`,
  `an_idempotent_call_looks_stale_only_if_the_provider_sent_nothing` and `a_recorder_keeps_no_http10_connection` in
  `crates/proxy/tests/proxy/recorder.rs`.

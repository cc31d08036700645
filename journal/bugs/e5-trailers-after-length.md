# Trailers after an HTTP/2 body with a length were lost

- **Found by:** a review of the protocol assumptions.
- **How it showed:** Forwarded as HTTP/1.1, such a message lost its trailers, and the tower layer did not copy them.
- **Cause:** HTTP/1.1 has trailers only in a chunked body. The tower layer ended the copy at the length.
- **Fix:** If `Trailer` announces them, the proxy removes the length and sends chunks, and the tower layer waits for
  them.
- **Second fix:** A client that sends `TE: trailers` gets chunks whenever an HTTP/2 upstream's response has a body. The tower layer
  waits for the end of every HTTP/2 response.
- **Not fixed:** Unannounced trailers are lost for a client without `TE: trailers`, and in requests, as RFC 9110 allows. The head is sent
  before they are known, and removing every length would break servers that refuse chunked requests.
  `unannounced_trailers_reach_any_http1_client` is expected to fail.
- **Test:** `announced_trailers_after_a_body_with_a_length_reach_an_http1_client` and
  `unannounced_trailers_reach_an_http1_client_that_accepts_trailers` in `crates/proxy/tests/proxy/http2_isolation.rs`, and
  `unannounced_trailers_after_an_http2_body_with_a_length_are_copied` in `crates/tee/tests/tower.rs`.

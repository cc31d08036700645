# Trailers after an HTTP/2 body with a length were lost

- **Found by:** a review of the protocol assumptions.
- **How it showed:** Forwarded as HTTP/1.1, such a message lost its trailers, and the tower layer did not copy them.
- **Cause:** HTTP/1.1 has trailers only in a chunked body. The tower layer ended the copy at the length.
- **Fix:** If `Trailer` announces them, the proxy removes the length and sends chunks, and the tower layer waits for
  them.
- **Cost:** Trailers that were not announced are still lost there: the head has been sent before they are known.
- **Test:** `announced_trailers_after_a_body_with_a_length_reach_an_http1_client` in
  `crates/proxy/tests/proxy/http2_isolation.rs`.

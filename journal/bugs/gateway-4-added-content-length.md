# An added `content-length: 0` broke gRPC errors (GATEWAY-4)

- **Found by:** a tester (a model), of isolation and the user path.
- **How it showed:** A grpc-js service passed on a provider's trailers-only error after a message, and 20 of 20 users
  got `INTERNAL`.
- **Cause:** The HTTP/2 client added the field to each response that ended with its head, for the sake of HTTP/1.1, and
  the HTTP/2 server forwarded it.
- **Fix:** Only the HTTP/1.1 writer adds it.
- **Cost:** None.
- **Test:** `a_response_that_ends_with_its_head_gets_a_length_only_over_http1` in
  `crates/proxy/tests/proxy/http2_isolation.rs`, and `tests/cases/gateway/added_content_length_breaks_grpc_status.py`.

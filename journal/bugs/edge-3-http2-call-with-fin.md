# An HTTP/2 call that arrived with its connection's FIN was lost

- **Found by:** an independent tester (a model), from the code.
- **How it showed:** A client sent two calls and closed at once. The worker got neither.
- **Cause:** `h2`'s `poll_accept` reads all input first, and returns no stream if that ends with a close. A failed write
  has the same effect.
- **Fix:** The interceptor's stream reports its end only after the server has yielded once, and discards what cannot be
  written.
- **Test:** `http2_calls_that_arrive_with_their_connections_close_are_reported` in
  `crates/shadowtee/tests/sandbox/interception.rs`.

# Slow readers of small HTTP/2 frames failed other users' requests

- **Found by:** an independent tester (a model).
- **How it showed:** With 16 users stalled on a stream of 32-byte events, 10 of 10 POSTs of others got 502.
- **Cause:** h2 closes a connection whose buffered small frames exceed a budget, and all users of a thread share the
  upstream connection.
- **Fix:** An upstream connection has no such budget. Flow control still bounds each stream.
- **Cost:** A stalled stream holds up to 256 KiB of data, and h2's bookkeeping for each of its frames.
- **Test:** `small_frames_for_a_stalled_client_keep_the_upstream_connection_open` in
  `crates/proxy/tests/proxy/http2_isolation.rs`.

# Stalled uploads of small frames closed a shared connection (GATEWAY-8)

- **Found by:** a tester (a model), of isolation and the user path.
- **How it showed:** With 100 stalled client streams of 8-byte messages, the gateway sent GOAWAY, and other users' POSTs
  on that connection failed.
- **Cause:** h2 needs about 256 bytes for each buffered DATA frame, and closes a connection that exceeds its budget for
  them.
- **Fix:** While a request's body is not being read, its task moves the frames into one buffer, without releasing their
  window.
- **Rejected:** Removing the budget, as toward the upstream: any client could then take 64 MiB of the gateway's memory
  for each of 4,096 streams.
- **Cost:** One allocation for each stream, and one more copy of the bytes that arrive during a stall.
- **Test:** `small_frames_of_stalled_uploads_keep_the_client_connection_open` in
  `crates/proxy/tests/proxy/http2_isolation.rs`, and `tests/cases/gateway/slow_uploads_fail_other_http2_requests.py`.

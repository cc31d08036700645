# A close destroyed the end of a response

- **Found by:** an independent tester (a model).
- **How it showed:** During `--replace`, an HTTP/2 download ended at 16 of 20 MB. An early 413 was lost if the upload
  went on for over 2 s (CONNECT-15).
- **Cause:** Input on a closed socket makes the kernel reset the connection and discard its send buffer. The HTTP/2
  server did not linger, and the HTTP/1.1 server lingered for 2 s in all.
- **Fix:** Both discard input until the client closes or falls silent: for 2 s within 30 s over HTTP/1.1, and for 10 s
  within `stream_timeout` over HTTP/2.
- **Cost:** A drain waits 10 s longer for an HTTP/2 client that does not close.
- **Test:** `a_drained_connection_takes_frames_until_its_client_closes` in
  `crates/proxy/tests/proxy/http2_isolation.rs`.

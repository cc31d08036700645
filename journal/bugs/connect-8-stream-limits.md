# A client's own streams failed or blocked its other requests

- **Found by:** an independent tester (a model).
- **How it showed:** Cancelling 30 streams at once closed the connection with `too_many_resets`. The 129th open stream
  of a connection waited without limit (CONNECT-12).
- **Cause:** h2 allows 20 streams that are reset before they are accepted, and the proxy announced a limit of 128
  streams.
- **Fix:** Both limits are 4,096, and the connection's window covers them all.
- **Cost:** One connection can make the proxy buffer 256 KiB for each of 4,096 streams, as 32 connections could before.
- **Test:** `many_cancelled_or_open_streams_leave_room_for_another` in `crates/proxy/tests/proxy/http2_isolation.rs`.

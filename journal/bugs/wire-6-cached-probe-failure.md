# A stall of the upstream failed two-way Connect streams for 60 s

- **Found by:** an independent tester (a model).
- **How it showed:** After a pause of 7 s, the gateway sent streams over HTTP/1.1, and the healthy upstream answered 505.
- **Cause:** The fix of CLIENT-2 cached every failed probe as a refusal of HTTP/2, except a refused connection.
- **Fix:** Only an answer or a close counts as a refusal, and it is not cached for an upstream that has accepted HTTP/2 before.
  After a timeout or a failure to connect, such an upstream still gets HTTP/2.
- **Cost:** An upstream that loses HTTP/2, or never answers the preface, is probed for every Connect stream.
- **Test:** `connectors/http2_probe_failure_is_cached.py`, and `an_unanswered_probe_is_no_refusal_of_http2` in
  `crates/proxy/tests/proxy/http2.rs`. The script now sends one stream before the pause. Without it, the stream whose TLS
  handshake exceeds `connect_timeout` fails, as any such request does.

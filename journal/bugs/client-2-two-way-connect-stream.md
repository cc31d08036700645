# A two-way Connect stream failed through the proxy

- **Found by:** an independent tester (a model).
- **How it showed:** Connect for Node.js answered 505 through a gateway or a recorder, and worked directly.
- **Cause:** Only gRPC went upstream over HTTP/2, and a two-way stream needs it.
- **Fix:** An HTTP/2 client's Connect stream goes upstream over HTTP/2 if the upstream answers a PING on a new
  connection, and otherwise over HTTP/1.1, which carries one-way streams. No request is sent to find out.
- **Cost:** An upstream without HTTP/2 gets one failed connection a minute from each thread that has such streams.
- **Test:** `connectors/connect_stream_fails_through_proxy.py`, and
  `a_connect_stream_goes_upstream_over_http2_only_if_the_upstream_has_it` in `crates/proxy/tests/proxy/http2.rs`.

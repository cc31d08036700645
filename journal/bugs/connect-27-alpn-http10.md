# `curl --http1.0` could not connect over TLS

- **Found by:** an independent tester (a model).
- **How it showed:** The handshake ended with `no_application_protocol`.
- **Cause:** The listener offered only `h2` and `http/1.1` in ALPN.
- **Fix:** It offers `http/1.0` too.
- **Cost:** None.
- **Test:** `alpn_selects_the_http_version` in `crates/proxy/tests/proxy/http2.rs`.

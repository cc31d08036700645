# Over HTTP/2, a query with `"`, `<` or `>` failed

- **Found by:** an independent tester (a model).
- **How it showed:** `?q=price>100` reset an HTTP/2 client's stream. With `upstream_http2`, an HTTP/1.1 client got 502.
- **Cause:** `http::Uri` refuses those characters in a query, and h2 uses it on both sides.
- **Fix:** They are escaped for an HTTP/2 upstream.
- **Cost:** Still open for an HTTP/2 client: h2 resets the stream before the proxy sees it, and has no option for that.
  The newest `http`, 1.6.1, still refuses them. A fix needs a fork of it, or a second HPACK codec in front of h2.
- **Test:** `a_raw_query_is_escaped_for_an_http2_upstream` in `crates/proxy/tests/proxy/http2.rs`.

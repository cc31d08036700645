# A body after a HEAD response failed another user's POST

- **Found by:** an independent tester (a model).
- **How it showed:** With gunicorn 20.1, about 180 HEAD requests gave other users 9 to 31 responses with 502.
- **Cause:** The connection was pooled before the server wrote the body, which the next request read as its response.
- **Fix:** A connection is not reused after a response to `HEAD`, or a 204, that may have a body. The worker's client
  shares that rule.
- **Cost:** A new upstream connection after each such response.
- **Test:** `messages_pass_unchanged_on_reused_connections` in `crates/proxy/tests/proxy/transparency.rs`.

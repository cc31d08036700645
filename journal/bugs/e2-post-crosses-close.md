# A POST that crosses the upstream's close gets 502

- **Found by:** a review of the code and documents (a model).
- **How it showed:** An upstream closes a pooled connection without reading the request that has just arrived.
- **Cause:** HTTP/1.1 has no message that says that a request was not processed.
- **Fix:** None. The proxy already checks for a close just before it writes.
- **Rejected:** A reset while the request's bytes are unacknowledged is no proof: an acknowledgement can be delayed or
  lost, and a server can read the request and then reset. [CONNECT-28](connect-28-post-sent-twice.md) shows what such a
  guess costs.
- **Test:** `a_post_that_the_upstream_closes_unread_is_answered` in `crates/proxy/tests/proxy/upstream_closes.rs` is
  expected to fail.

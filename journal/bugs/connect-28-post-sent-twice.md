# The proxy sent a POST twice after the upstream's half-close

- **Found by:** an independent tester (a model).
- **How it showed:** Against a Node.js server that calls `socket.end()` on idle connections every 20 ms, about 65 of
  35,000 POSTs were executed twice.
- **Cause:** The proxy took a FIN that preceded the acknowledgement of a request as proof that the request was not
  processed. A FIN only ends its sender's writing. Over TLS the test also compared ciphertext bytes with plaintext
  bytes.
- **Fix:** Once a byte of an HTTP/1.1 request is written, only a safe request is repeated. The pool instead asks the
  kernel for a pending close just before it hands out a connection, where it had relied on the event loop's last poll.
  The learning of servers that close, as uWSGI does, is unchanged.
- **Rejected:** Requiring a reset after the FIN is no proof either: a server that half-closed may read a request and
  then reset.
- **Cost:** One `recv` with `MSG_PEEK` for each request on a pooled connection. A `POST` that crosses an idle close now
  fails, as it does without a proxy; on a network, that window is one round trip.
  With uWSGI 2.0.31, 40,000 POSTs of eight clients over 20 cold starts had no failure and no repeat, before and after.
- **Test:** `a_post_that_crosses_the_upstreams_half_close_is_not_sent_again` in
  `crates/proxy/tests/proxy/upstream_closes.rs`.
  The same steps against the unfixed program delivered the POST twice in 3 of 3 runs.

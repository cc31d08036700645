# A silent HTTP/2 upstream connection got all of its thread's requests

- **Found by:** an independent tester (a model).
- **How it showed:** After one connection stopped answering, 0 of 40 requests succeeded 10 to 20 s later.
- **Cause:** The pool chose the first open connection, and nothing ever checked it.
- **Fix:** A connection is retired when a request on it is given up, by its client or by `stream_timeout`, and no
  response has arrived on it meanwhile.
- **Rejected:** Periodic PINGs: gRPC servers close a connection that gets a few of them.
- **Cost:** A new connection after a lone request is cancelled.
- **Test:** `a_connection_that_has_answered_nothing_gets_no_further_request` in
  `crates/proxy/tests/proxy/http2_isolation.rs`.

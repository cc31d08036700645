# The gateway saved a request before it rewrote it

- **Found by:** an independent tester (a model).
- **How it showed:** With `add_forwarded_headers`, a candidate that failed on `X-Forwarded-For` got 20 matches of 20,
  and the gate passed (CONNECT-1). With a path prefix in `upstream`, every replay got 404 (CONNECT-20).
- **Cause:** The copy's head was written before the rewrite. The same fault had been corrected in the Envoy module only.
- **Fix:** The gateway decides on the request as it arrived, and records the head that the service gets.
- **Cost:** With a prefix in `upstream`, the policy's inbound routes now need that prefix.
- **Test:** `a_request_is_saved_as_the_service_received_it` in `crates/proxy/tests/proxy/transparency.rs`.

# The calls of an upgraded connection were saved

- **Found by:** an independent tester (a model).
- **How it showed:** A service answered `Upgrade: tcp` with 101 and made 10 calls. The request was ineligible, and the
  calls were saved with a parent that does not exist.
- **Cause:** Since the fix of CONNECT-3, a request that offered any upgrade but WebSocket got a call context, which is
  sent before the response shows whether the upgrade is accepted.
- **Fix:** An inbound request is ineligible at its start unless it offers only `h2c`, TLS or HTTP, which clients add to
  ordinary requests. Outbound calls are still decided by their response.
- **Cost:** An inbound request whose offer of another protocol is declined is not copied, as before that fix.
- **Not fixed:** If a service accepts one of these three offers, the calls of that request are still saved. They precede the response
  that decides, so the only alternatives are to lose the calls of every declined offer, which Apache HttpClient adds to each `GET`,
  or to remove the offer, which would keep production's client from TLS. Refusing offers after the first acceptance would lose the
  requests of servers that accept only some. `a_request_whose_offer_of_tls_is_accepted_has_no_calls_copied` in
  `crates/tee/tests/admission.rs` is expected to fail.
- **Test:** `an_upgrade_request_gets_a_call_context_only_if_it_offers_an_http_transport` in
  `crates/proxy/tests/proxy/transparency.rs`.

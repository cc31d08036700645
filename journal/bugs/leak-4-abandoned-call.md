# A call whose client did not wait was forgotten

- **Found by:** an independent tester (a model).
- **How it showed:** A candidate sent a second charge, or a message to an undeclared host, and closed at once. Up to 40
  of 40 requests matched. A call that ended within its body was never reported (LEAK-11).
- **Cause:** hyper drops a handler when its client closes, even before the first poll. An error in the body returned
  before the report.
- **Fix:** A task of its own reads and reports each call. An aborted call is a refusal. The interceptor sends no TLS
  session tickets, whose write fails after such a close.
- **Cost:** One task for each call, and no resumption of TLS 1.3 sessions inside a sandbox. An HTTP/2 stream that
  arrives in one read with its connection's FIN can still be missed for a declared origin.
- **Test:** `a_call_is_reported_although_its_client_does_not_wait` in `crates/shadowtee/tests/sandbox/interception.rs`.

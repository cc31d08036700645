# Regressions that depend on chunked framing, or on the case of a header's name, match (CALLER-3, CALLER-4, open)

- **Found by:** a tester (a model), whose part was clients and connectors.
- **How it showed:** Candidates required the `Content-Length` of a chunked message, streamed a call that the provider refuses with 411, or looked up `X-Total-Count` in lower case. All matched.
- **Cause:** The tee removes `Transfer-Encoding` and lowers the case of names. A replay gives every body a length, and a call's framing is not compared.
- **Not built:**
  - Sending a body in chunks if its capture has no length. A gateway can buffer it after the tee, and a service that cannot read chunks would then fail on both sides.
  - Comparing a call's framing. A change of library often changes it, and no recording says whether the provider accepts chunks.
  - Storing the names' case, which the ring, the capture and the interceptor's HTTP library would all have to keep.
- **Test:** `tests/cases/comparison/chunked_message_regression_matches.py` and `header_case_is_lost_in_replay.py`, expected to fail

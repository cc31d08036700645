# A busy context-free route displaces another's recording (WIRE-5)

- **Found by:** an independent tester (a model).
- **How it showed:** After 1,100 calls of one context-free route, a new run lacked the OAuth token's recording. 12 of 12
  requests were `incomplete_recording`.
- **Cause:** A partition starts with the newest 1,024 context-free calls of all routes together. The log's index has no
  route.
- **Fix:** None; it was not attempted.
- **Test:** the expected failure `tests/cases/connectors/busy_route_displaces_token_recording.py`

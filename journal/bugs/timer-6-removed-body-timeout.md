# A removed timeout matched if the provider stalled after its head (TIMER-6)

- **Found by:** an independent tester (a model), reviewing the fix of RELAY-6.
- **How it showed:** Production closed a call 0.3 s after the head and used a fallback. A candidate without the timeout matched.
- **Cause:** The reset of a stalled body was not reported, because a client that leaves a body unread stays connected too.
- **Fix:** That reset gives `unexpired-timeout` if the side had not responded yet, and production waited at least 200 ms. If the control
  waits too and stops in time, the verdict is a mismatch instead of `incomplete_recording`.
- **Cost:** A candidate that starts to read a slow body, which the control holds unread for 200 ms, needs a rule.
- **Not fixed:** As for RELAY-6, and a body timeout below 200 ms.
- **Test:** `connectors/removed_body_timeout_matches.py`, `connectors/unread_stalled_body_matches.py`, and `a_body_timeout_is_unexpired_only_if_production_and_the_response_waited` in
  `crates/replay/src/instance/recorder.rs`.

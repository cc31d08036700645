# A candidate that had lost a call's timeout matched (RELAY-6)

- **Found by:** an independent tester (a model).
- **How it showed:** Production closed a stalled call after 0.3 s and used a fallback. A candidate without the timeout matched in 12 of 12 requests.
- **Cause:** The interceptor reset the call 1 s later, which selected the same fallback. Which end closed the call was not compared.
- **Fix:** A call that is still open at that reset gets the header `unexpired-timeout`. It is compared only with the control's, since
  production's timeout may have been a proxy's.
- **Cost:** A timeout that is deliberately over 1 s longer needs a rule.
- **Not fixed:** Runs without a control, and calls whose stall ends after the response. A call without context shows only if its request is executed again.
- **Test:** `connectors/removed_call_timeout_matches.py`, `a_timeout_that_does_not_expire_is_compared_only_with_the_control` in
  `crates/diff/tests/comparison/calls.rs`, and `reproduces_recorded_failures_and_trailers` in `crates/shadowtee/tests/sandbox/interception.rs`.

# A call that Envoy reset at its timeout was replayed as a stall (GATEWAY-7)

- **Found by:** a tester (a model), of isolation and the user path.
- **How it showed:** A candidate that only raised its deadline was a mismatch, and 11 of 11 regressions in that session
  were `incomplete_recording`.
- **Cause:** The module saved a timeout, which in a call means that the caller gave up. The caller had got a reset.
- **Fix:** A call that Envoy ends is saved as a reset. Nothing that has a response head counts as a failure to connect.
  A user's request that the service refuses with `REFUSED_STREAM` is now dropped, as behind the built-in gateway,
  because production has not executed it.
- **Cost:** None.
- **Test:** `a_call_that_envoy_resets_at_its_timeout_is_saved_as_a_reset` and
  `a_request_that_the_service_refuses_unprocessed_is_dropped` in `crates/envoy-module/tests/envoy.rs`, and
  `tests/cases/gateway/envoy_reset_is_replayed_as_stall.py`.

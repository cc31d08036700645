# A streamed response was replayed with the wrong timing (RELAY-8, RELAY-15)

- **Found by:** an independent tester (a model).
- **How it showed:** A total timeout of 1 s matched in 10 of 10 requests whose provider streamed for 3 s. With a shorter `closing_lag`,
  a correct read timeout of 2 s was a mismatch in 2 of 2.
- **Cause:** A recording had one latency: the time to the head, which a body above half of `closing_lag` moves later. The fix of WIRE-3
  delayed the head by it.
- **Fix:** A call whose body takes at least 100 ms records when its head and its end arrived. The replay delays the head by the first,
  and spreads the body up to the second.
- **Cost:** Such a recording has the pseudo-header `:body-interval`, which leaves the payload's format unchanged. A few more requests are executed again.
- **Not fixed:** Pauses within a body are not recorded, so a read timeout below one matches. Earlier recordings keep their one latency.
- **Test:** `connectors/short_deadline_of_streamed_call_matches.py`, `connectors/streamed_call_exceeds_read_timeout.py`,
  `a_slow_body_of_a_call_has_its_interval_although_the_stamp_moves` in `crates/tee/tests/ring.rs`, and
  `a_spread_body_takes_its_duration_and_keeps_events_whole` in `crates/interceptor/src/server/response.rs`.

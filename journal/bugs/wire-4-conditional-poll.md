# A new process got a context-free route's recorded 304

- **Found by:** an independent tester (a model).
- **How it showed:** A service polled its feature flags with `If-None-Match`, and never got them in a sandbox. All 12 requests
  were inconclusive, or mismatches without a control.
- **Cause:** The 200 and the later 304s were recordings of one call, of which the current one answers.
- **Fix:** A 304 is stored as the last 200 of its call, which is a valid answer to a conditional call too.
- **Cost:** A sandbox's poller gets the whole body each time.
- **Not fixed:** If the 200 is not among the recordings that the partition has read, the 304 is replayed. It reads
  further back since [WIRE-5](wire-5-busy-context-free-route.md).
- **Test:** `connectors/conditional_poll_replays_304.py`, and `a_response_outlasts_the_polls_that_find_it_unmodified` in
  `crates/interceptor/src/context_free.rs`.

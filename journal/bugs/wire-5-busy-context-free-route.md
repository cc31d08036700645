# A busy context-free route displaced a token's recording (WIRE-5)

- **Found by:** an independent tester (a model).
- **How it showed:** Production fetched a token once, and then made 1,100 other context-free calls. In a later run, all
  12 requests were `incomplete_recording`.
- **Cause:** A partition started with the newest 1,024 calls of all routes together.
- **Fix:** It reads backward in pages, and keeps the newest recording of each distinct call. A 304 finds a 200 that was read after it.
- **Cost:** A partition's start takes up to 2 s longer, and may read tiered objects.
- **Not fixed:** What those 2 s do not reach. Records are compressed and have no route in their header, so the log cannot index them by it.
- **Test:** `connectors/busy_route_displaces_token_recording.py`, and `a_response_outlasts_the_polls_that_find_it_unmodified` in
  `crates/interceptor/src/context_free.rs`.

# A large event was replayed after one long pause (DELTA-4)

- **Found by:** an independent tester (a model), reviewing the fix of TIMER-3.
- **How it showed:** One event of 30 kB arrived in a chunk every 0.1 s. A read timeout of 1 s was a mismatch in 10 of 10 requests.
- **Cause:** Events stayed whole, so the only one waited for the body's whole duration.
- **Fix:** If whole events would be over 250 ms apart, they are split every 1,400 bytes.
- **Cost:** A client that needs each large event in one read fails on both sides in such a replay.
- **Not fixed:** The true pauses are not recorded, so a small event that arrived byte by byte still follows one pause.
- **Test:** `connectors/chunked_event_is_mismatch.py`, and `a_large_event_is_split_if_it_would_follow_a_long_pause` in
  `crates/interceptor/src/server/response.rs`.

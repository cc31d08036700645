# A wrong late row was a match (M3)

- **Found by:** the accuracy test.
- **How it showed:** 4 of 4 wrong refunds that were written 400 ms after the response matched, if the session had read
  its order ten times before.
- **Cause:** A value that more than eight open requests had linked an effect to none of them, and one session's requests
  all counted.
- **Fix:** The limit counts sessions. **Partly open:** a late row that shares no value with its request has no provable
  owner. The gate fails for it.
- **Test:** `the_requests_of_one_session_do_not_make_a_value_common` in `crates/replay/src/concurrent/windows.rs`, and
  `tests/cases/background/known_m3_late_row.py`

# The gaps of continued cookies overflowed the drop queue (RESTORE-5)

- **Found by:** an independent tester (a model), reviewing the fix of WIRE-7.
- **How it showed:** The agent was paused while 9,000 sessions rotated their cookies. Without a control, 24 of 24 later regressions were `session_gap`.
- **Cause:** Those gaps share the tee's queue with drops, and its overflow marks every session.
- **Fix:** They use at most a quarter of the queue. One that does not fit is reported at the cookie's next use.
- **Cost:** If the gateway exits before that use, that session is split without a gap.
- **Test:** `connectors/rotated_cookies_overflow_gap_queue.py`, and `continued_cookies_do_not_overflow_the_drop_queue` in `crates/tee/tests/admission.rs`.

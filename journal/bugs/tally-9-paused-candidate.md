# A late charge matches if the candidate is paused before it (TALLY-9)

- **Found by:** an independent tester (a model).
- **How it showed:** The candidate got `SIGSTOP` for 12 s after the run's last response. Its second charge was never seen.
- **Cause:** `close_requests` extends a window only for a stalled interceptor.
- **Fix:** None. Since TALLY-7, such a call fails the gate if the sandbox still runs when it comes. The request still matches.
- **Test:** the expected failure `tests/cases/verdicts/paused_candidate_hides_late_charge.py`

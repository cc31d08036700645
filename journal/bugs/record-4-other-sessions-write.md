# A double charge that depended on another session was a match (RECORD-4)

- **Found by:** an independent tester (a model).
- **How it showed:** Without a change log, one session marked a restaurant as busy, and the candidate then charged
  twice. 12 of 12 matched.
- **Cause:** The session replay lacks other sessions' rows, was clean, and decided.
- **Fix:** If only the candidate differed in the concurrent replay, a clean session replay gives `state`, until the
  control has had such a difference on the route. **Partly open:** within `call_window` after a write of the same
  session it stays a counted match, because overtaking that write's late work looks the same.
- **Rejected:** Applying it to every request made six existing tests of pauses and late writes inconclusive.
- **Cost:** The first races of a route are inconclusive.
- **Test:** `tests/cases/replay/other_sessions_write_hides_regression.py`
- **Second fix:** A difference in a call is `state` after the session's own write too. 12 of 12 double charges had
  matched there. A difference in the response alone is still a counted match.
- **Second test:** `tests/cases/replay/own_write_excuses_double_charge.py`

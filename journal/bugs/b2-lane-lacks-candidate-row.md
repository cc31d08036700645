# A lane lacked a row that only the candidate inserted (B2)

- **Found by:** the promise check.
- **How it showed:** 5 of 5 correct reads were mismatches.
- **Cause:** An extra row that no rule accepted did not mark the session's lanes as incomplete.
- **Fix:** It does. So that this costs no recall, a mismatch that the concurrent replay showed too needs no session
  replay.
- **Partly open:** If the concurrent replay did not reproduce production, the lane's mismatch stands, although the missing
  row may be its cause. The gate has failed by then.
- **Rejected:** A session replay in that case too. It lacks other writers' rows, so 3 of 885 requests of the short accuracy
  test, all true regressions, became `not_reproduced`, and one regression's recall fell to 90%. Giving the lane the
  candidate's rows would remove the cause.
- **Test:** `tests/cases/promises/known_b2_lane_lacks_candidate_row.py`

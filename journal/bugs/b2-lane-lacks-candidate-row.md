# A lane lacked a row that only the candidate inserted (B2)

- **Found by:** the promise check.
- **How it showed:** 5 of 5 correct reads were mismatches.
- **Cause:** An extra row that no rule accepted did not mark the session's lanes as incomplete.
- **Fix:** It does. So that this costs no recall, a mismatch that the concurrent replay showed too needs no session
  replay.
- **Second fix:** If the concurrent replay did not reproduce production, the lane's mismatch stood. A lane now inserts the
  session's own rows (LEDGER-7). **Partly open:** rows that only the candidate updated or deleted, and other sessions' rows.
- **Rejected:** A session replay in that case too. It lacks other writers' rows, so 3 of 885 requests of the short accuracy
  test, all true regressions, became `not_reproduced`, and one regression's recall fell to 90%.
- **Test:** `tests/cases/replay/known_b2_lane_lacks_candidate_row.py` and
  `tests/cases/verdicts/lane_lacks_candidate_row_after_staff_write.py`

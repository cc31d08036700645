# A lane lacked a row that only the candidate inserted (B2)

- **Found by:** the promise check.
- **How it showed:** 5 of 5 correct reads were mismatches.
- **Cause:** An extra row that no rule accepted did not mark the session's lanes as incomplete.
- **Fix:** It does. So that this costs no recall, a mismatch that the concurrent replay showed too needs no session
  replay.
- **Test:** `tests/cases/promises/known_b2_lane_lacks_candidate_row.py`

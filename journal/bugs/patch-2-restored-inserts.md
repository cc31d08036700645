# A restored insert of the candidate caused mismatches (PATCH-2, PATCH-3)

- **Found by:** an independent tester (a model).
- **How it showed:** 12 of 12 correct reads mismatched if another session had deleted the row (PATCH-2), or if a random value
  or an embedded key linked it (PATCH-3).
- **Cause:** The first fix of LEDGER-7 trusted every restored row.
- **Fix:** A mismatch that disappears without those rows does not count. A row that shares a value with the candidate's other
  output, and not with production's, is no patch.
- **Partly open:** The requests of PATCH-2 are `state`, not matches, so its script is an expected failure.
- **Test:** `tests/cases/replay/stale_candidate_insert.py`, `tests/cases/replay/candidate_insert_not_restored.py`

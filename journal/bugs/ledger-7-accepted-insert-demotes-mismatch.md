# An accepted extra row turned its session's later mismatches into matches (LEDGER-7)

- **Found by:** an independent tester (a model).
- **How it showed:** After an accepted audit row, 20 of 20 responses with status 500 matched.
- **Cause:** No patch expressed the row, so a session replay, which lacks other writers' rows, could overrule every lane of
  the session.
- **Fix:** A row that only the candidate inserted is a patch too. A lane inserts it, with production's keys, and first
  advances its sequences past it.
- **Second fix:** After any other difference in rows, the session replay repeats its match with the control's writes and
  identifiers on both sides. If it matches again, the verdict is `not_reproduced`. **Partly open:** there is no such trial if the
  session also has patches, or uses a store without a change log, since the control's writes are then not what the lane had.
- **Rejected:** Patches for updates and deletes. Trusting restored rows had caused PATCH-2.
  Letting the lane's mismatch stand blamed a candidate that reads its own row only after another writer's change (WINDOW-2).
- **Cost:** That candidate still fails the gate, since no execution has both rows (the expected failure
  `tests/cases/replay/own_row_trial_blames_correct_candidate.py`). Each trial restarts the services, and its pass's sandboxes are replaced. Trials that find nothing back off.
- **Test:** `tests/cases/replay/accepted_insert_demotes_mismatch.py`, `tests/cases/replay/accepted_delete_demotes_mismatch.py`

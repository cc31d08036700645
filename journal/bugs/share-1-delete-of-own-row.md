# A session's delete of its own row hid other sessions' rows (SHARE-1)

- **Found by:** a developer (a model), from a case script that began to fail.
- **How it showed:** Without a change log, the next session that inserted the same key did not find its row, and was
  `state`.
- **Cause:** The fix of FAULT-12 shared a request's updates after its session had got them. The delete had then removed
  the evidence that the session had inserted that row.
- **Fix:** They are shared before that, and not for a row that the same request has inserted.
- **Cost:** None.
- **Test:** `tests/cases/faults/delete_of_own_row_is_shared.py`.

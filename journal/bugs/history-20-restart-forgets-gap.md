# A restart forgot that a session's write was skipped, and blamed the candidate (HISTORY-20)

- **Found by:** a tester (a model), from the code.
- **How it showed:** After a dropped recording and a worker's restart, 5 of 5 reads of the candidate's added table were mismatches.
- **Cause:** `has_skipped_write` and `has_incomplete_recording` were only in memory. A dropped request was found only in a session with attachments.
- **Fix:** Attachments have both flags. A session has attachments from its first dropped request on. Only the first flag has a script.
- **Cost:** An attachment for each later verdict of such a session.
- **Test:** `tests/cases/faults/dropped_recording_blames_candidate.py`

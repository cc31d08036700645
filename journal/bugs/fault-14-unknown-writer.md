# A value whose writer was dropped or still in flight was a mismatch (FAULT-14, PROMISE-3, TIMELINE-8)

- **Found by:** testers (models), of faults, of the promises and of the timeline.
- **How it showed:** A correct candidate was blamed for a read after a dropped copy of its session, for a read during a
  write that took 5 s, and for a sum over a row whose writer was not copied.
- **Cause:** A row counted as known if it had any patch, and an added table if the session had any row there. Only the
  rows that production had written within 2 s, or that a message mentioned, got substitutes.
- **Fix:** After a gap in its session, neither counts as known. A row is also unknown if production has written it after
  its last difference, anywhere in the retained states, with a kind of update
  with which the candidate writes an added column. To tell that from a candidate that fails to update its column,
  an executed update leaves an empty difference in a patched row. The verdict is `not_reproduced`, as documented.
- **What remains:** A sum over a row that was evicted, or whose writer preceded the retained states, can be a mismatch. So
  can a read of an added table after a dropped copy of another session.
- **Cost:** One logged difference for each update of a patched row in a table with an added column.
- **Test:** `dropped_copy_blames_candidate.py` and `read_during_slow_write_mismatches.py` in `tests/cases/faults`, and
  `tests/cases/replay/sum_over_uncopied_writer_is_mismatch.py`

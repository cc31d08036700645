# A dropped copy or call made the candidate's own key or table a mismatch (HISTORY-13, HISTORY-20, HISTORY-21)

- **Found by:** a tester (a model), who checked the promises under faults.
- **How it showed:** After a session's write was dropped, or a call of that write, its next read was a mismatch. The candidate read a Redis cache, or a table that only it writes.
- **Cause:** The gap counted only for a table that the change log lacks, and a dropped call left no gap.
- **Fix:** A write that the control does not reproduce for lack of a recording is a gap too. After a gap, a mismatch that needs the candidate's own key is `state`. One that reads a table which the control does not read, and which has shared rows, is `not_reproduced`. The write is lost, so no run could decide these.
- **What remains:** The `not_reproduced` verdict fails the gate, as for FAULT-14.
- **Test:** `dropped_copy_blames_redis_cache.py`, `dropped_recording_blames_candidate.py` and `dropped_copy_blames_existing_table.py` in `tests/cases/faults`
- **Cost:** One execution for such a mismatch. A stale cache in a session with a gap is not found.

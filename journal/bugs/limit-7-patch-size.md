# A session lost its writes after 4,096 rows, a `TRUNCATE` or a large object (LIMIT-7)

- **Found by:** a reviewer (a model), from the documented limits.
- **How it showed:** Every later request of such a session was `state`, and a read of its own large object failed on
  both sides.
- **Cause:** A patch was bounded by its number of rows, and could hold nothing but rows.
- **Fix:** A patch is bounded by an estimate of its memory, at 128 MiB. A truncation becomes deletes of the rows that
  the table had, which a spare pair's database reads. If production has truncated the table too, it ends the differences
  of that table instead. Large objects are rows of a table that only private databases load. [Patches](../patches.md)
  has the options.
- **What remains:** Beyond that memory, or after a truncation of over 16 MiB of rows or a large object of that size, the
  session is still `state`. Without a change log, nothing bounds the sum over all sessions.
- **The sum:** Above the partition's buffer, idle sessions [release their rows](../memory-bounds.md), and restore them from the log at their next request.
  `tests/cases/load/session_rows_exhaust_worker_memory.py` shows that.
- **Cost:** Each execution still loads all of its session's rows. A truncation that production's rows do not represent
  costs a reset of a spare pair.
- **Test:** `large_patch_keeps_session.py`, `truncation_keeps_session.py` and `session_reads_its_large_object.py` in
  `tests/cases/sql`, and `a_patch_is_full_by_its_bytes_and_not_by_its_rows`

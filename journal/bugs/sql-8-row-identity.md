# A row lost its added column when both sides changed its key (SQL-8)

- **Found by:** a tester (a model), of the database side of replay.
- **How it showed:** 10 of 10 correct reads were `not_reproduced` or `state`.
- **Cause:** An equal update was no difference, so the patch stayed under the row's former identity.
- **Fix:** Such an update ends the differences of the former identity, and gives the new one the candidate's added and
  differing columns. In a table without a key, a row that the patch has not replaced stays without one.
- **What remains:** If a writer that is not replayed changes a patched row of a table without a key, the patch inserts
  its former version again.
- **Test:** `tests/cases/sql/added_column_is_lost_with_row_identity.py`, and `a_rows_differences_move_to_its_new_key`

# Two partitions' updates of one added value lost one (PROMISE-1)

- **Found by:** a tester (a model), who checked the promises.
- **How it showed:** Four sessions appended to an added column in turn, and 16 of 24 reads were false mismatches. With an upsert of a counter in an added table, 12 of 24 were.
- **Cause:** After its route's first check, a write did not wait for other partitions, and its result was shared as an absolute value. An update of an inserted row also replaced that whole row, with its counters.
- **Fix:** A write whose value depends on the old one waits for all requests that were answered before it (`request/derived_writes.rs`). An update of an inserted row adds its increments, and keeps the columns that it has not changed. [The design](../write-order.md) has the options.
- **What remains:** Two overlapping writes that production answered in another order than it committed them can still lose one. So can a value that derives from another row's added column.
- **Cost:** Two or three executions for each of a route's first three writes of such a value. The derived writes of all partitions run in series.
- **Test:** `tests/cases/faults/added_column_loses_appended_values.py`, and `an_update_of_an_inserted_row_keeps_what_its_execution_lacked`

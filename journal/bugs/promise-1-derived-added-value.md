# Two partitions' updates of one added value lost one (PROMISE-1)

- **Found by:** a tester (a model), who checked the promises.
- **How it showed:** Four sessions appended to an added column in turn, and 16 of 24 reads were false mismatches. With an upsert of a counter in an added table, 12 of 24 were.
- **Cause:** After its route's first check, a write did not wait for other partitions, and its result was shared as an absolute value. An update of an inserted row also replaced that whole row, with its counters.
- **Fix:** A write whose value depends on the old one waits for the requests that were answered before it (`request/derived_writes.rs`). An update of an inserted row adds its increments. [The design](../write-order.md) has the options.
- **Two mistakes of the first fix:** They were found by a tester (a model), whose part was the fixes. It kept the columns that an update had not changed, which lost an assignment of the old value in 7 of 30 reads (FOLLOWUP-1). It also waited for other partitions whatever they wrote, which limited a run to about 13 such writes a second (FOLLOWUP-3). It now waits for them only if production has recently written a row with the same key, or if the control's rows lack that key.
- **What remains:** Two overlapping writes that production answered in another order than it committed them can still lose one. So can a value that derives from another row's added column.
- **Cost:** Two or three executions for each of a route's first three writes of such a value. The derived writes of one row run in series, at about 13 a second across two partitions.
- **Test:** `added_column_loses_appended_values.py`, `inserted_row_loses_assignment.py` and `derived_writes_stall.py` in `tests/cases/faults`

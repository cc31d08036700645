# A new generation applied earlier writes to a backfill that had them (LEDGER-5, LEDGER-6)

- **Found by:** a tester (a model), whose part was the core.
- **How it showed:** After a scheduled generation, a correct candidate read 6 from a backfilled counter that was 3. A write that undid one from before the generation was lost.
- **Cause:** A patch was relative to the migration's output: an increment, a replacement, or a surplus of rows. The new migration ran on rows that had production's version of those writes.
- **Fix:** A difference from before the generation makes its counters, inserts and deletes in added columns and tables absolute (`RowPatch::make_absolute`). Another value becomes absolute with its first write after the generation. A checkpoint keeps the first difference of each row, whose old values give the absolute value of a compacted counter.
- **A wrong first fix (FOLLOWUP-5):** It made every value absolute at once. As a tester (a model), whose part was the fixes, showed, that replaced a backfill which had an uncopied writer's later value, in 10 of 10 reads.
- **What remains:** A row of an added table without a key appears twice (LEDGER-11, `new_generation_doubles_backfilled_keyless_row.py`). An equal row of the migration may be that row's copy or another row. A checkpoint drops a row whose writes cancel out, also if a generation lies between them. An added column that the candidate updates in a row which the control does not write stays relative.
- **Cost:** A checkpoint has two differences for each row with several.
- **Test:** `new_generation_keeps_outdated_value.py`, `new_generation_doubles_backfilled_counter.py` and `new_generation_loses_write_to_backfilled_row.py` in `tests/cases/faults`, and `crates/replay/src/engine/patch/tests.rs`

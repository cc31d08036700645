# An update of the wrong row was a match

- **Found by:** an independent tester (a model).
- **How it showed:** A candidate cancelled another order in a table without a primary key, or moved another cart's
  items. 12 of 12 requests matched.
- **Cause:** Only the new key and the changed columns were compared, never the values that say which row it was.
- **Fix:** The old values of the key are compared too. In a table without a primary key, every column identifies the
  row.
- **Cost:** In a table without a primary key, a column that another session changes sends the request to a lane.
- **Test:** `an_update_of_another_row_is_a_mismatch_whatever_it_leaves` in `crates/diff/tests/comparison/rows.rs`.

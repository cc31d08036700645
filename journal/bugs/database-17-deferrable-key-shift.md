# A shift of a deferrable key hid all rows but one

- **Found by:** an independent tester (a model).
- **How it showed:** `SET position = position + 1` on three rows gave 12 matches for a candidate that also zeroed two
  amounts, and 15 mismatches for a correct one that shifted in descending order.
- **Cause:** The changes 1 to 2, 2 to 3 and 3 to 4 were folded into one row, because each old key was the previous new
  key.
- **Fix:** A change continues an earlier one only if its old row is that one's new row. The change log has only old
  keys, so its rows are still folded by key.
- **Cost:** Rows that are equal in every other column are still folded, which leaves the same set of rows.
- **Test:** `rows_that_take_each_others_keys_stay_apart` in `crates/diff/tests/comparison/rows.rs`.

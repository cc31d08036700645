# A wrong explicit value in a serial column was a match

- **Found by:** an independent tester (a model).
- **How it showed:** A candidate credited customer 7600 instead of 7100 in an identity column, and 12 of 12 requests
  matched. Also found as USER-17.
- **Cause:** Any two integers less than a million apart in a column with a generator were taken for sequence values.
- **Fix:** The change stream reads each sequence's position when it opens, and marks an inserted value only if the
  column's sequence has passed it since. A key is exempt from comparison only if it is marked on both sides. The
  distance test is gone.
- **Rejected:** A lower limit of 1,000,000,000 would pass external IDs above it, and fail sequences that are not moved.
- **Cost:** At most one query for each sequence and transaction, and none for consecutive values.
- **Test:** `a_supplied_value_in_a_serial_column_is_compared` in `crates/diff/tests/comparison/rows.rs`.
  `only_a_value_that_its_sequence_produced_is_marked_as_one` in `crates/shadowtee/tests/database/changes.rs`.

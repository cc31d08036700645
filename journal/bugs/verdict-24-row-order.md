# The same rows in another order were a mismatch

- **Found by:** an independent tester (a model).
- **How it showed:** Rows that differed only in a timestamp, or only in their children, gave a correct candidate a
  mismatch in every request. Also found as USER-20.
- **Cause:** The pairing gave every timestamp the distance 0, did not look at children, and broke ties by the order of
  insertion.
- **Fix:** Timestamps break ties first, and then a hash of the rows that refer to a row, to a depth of three.
- **Cost:** Children with random values break no tie.
- **Test:** `rows_that_differ_only_in_a_time_or_in_their_children_match_in_any_order` in
  `crates/diff/tests/comparison/rows.rs`.

# The extent and the order of a TRUNCATE were not compared (DATABASE-18)

- **Found by:** an independent tester (a model).
- **Symptom:** A candidate truncated the whole table instead of one partition, or truncated after its insert. 12 of 12
  requests matched.
- **Cause:** A partition's truncation was reported under its root's name, and rows that a later truncation removed stayed in
  the net change.
- **Fix:** A partition that is truncated without its root is reported under its own name. A truncation removes the earlier
  changes of its table, or of its partition, which each change now names.
- **Cost:** None.
- **Test:** `a_truncation_removes_the_rows_before_it` and `a_truncation_of_a_partition_removes_only_its_own_earlier_rows` in
  `crates/diff/tests/comparison/rows.rs`, and the decoding tests in `crates/shadowtee/tests/database/changes.rs`.

# The extent and the order of a TRUNCATE were not compared

- **Found by:** an independent tester (a model).
- **How it showed:** A candidate truncated the whole table instead of one partition, or truncated after its insert. 12
  of 12 requests matched.
- **Cause:** A partition's truncation was reported under its root's name, and rows that a later truncation removed
  stayed in the net change.
- **Fix:** A partition that is truncated without its root is reported under its own name. A truncation removes the
  earlier changes of its table.
- **Cost:** The order of a partition's truncation and the inserts into it is still not compared, since rows are reported
  under the root.
- **Test:** `a_truncation_removes_the_rows_before_it` in `crates/diff/tests/comparison/rows.rs`, and the decoding tests
  in `crates/shadowtee/tests/database/changes.rs`.

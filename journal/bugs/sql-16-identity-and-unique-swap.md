# A patch could not set an `ALWAYS` identity or swap two unique values (SQL-16)

- **Found by:** a tester (a model), of the database side of replay.
- **How it showed:** 8 of 8 correct reads were mismatches or `state`. A schema with `:` in its name got no patch at all.
- **Cause:** A patch was a list of `UPDATE` statements. Those cannot set such an identity, and each must satisfy a
  unique index by itself. A `:` was taken for the prefix of another database.
- **Fix:** A patch that sets such an identity, or that a unique or exclusion constraint refuses, deletes all of its rows
  first and then inserts their new versions. The loader knows its database's schemas that have a `:`.
- **Cost:** Such a patch takes four more round trips.
- **Test:** `tests/cases/sql/patch_omits_identity_and_unique_swap.py`, and
  `a_patch_swaps_unique_values_and_sets_an_identity_in_a_schema_with_a_colon` in
  `crates/shadowtee/tests/database/states/equivalence.rs`

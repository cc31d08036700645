# A candidate that always answered false for a cleared boolean passed the gate (GROUP-2)

- **Found by:** an independent tester (a model).
- **How it showed:** Production answered `is_refrigerated: true`, and the candidate always `false`. 12 of 12 requests
  matched, and the gate passed.
- **Cause:** Since the fix of S2, a boolean with an unknown name is `false` in the capture and in the snapshot, so all
  three sides agree, and nothing recorded that the value was not compared.
- **Fix:** The worker walks each capture, and each row that the control writes, with the policy. Each `false` at a position
  that masking clears is an uncompared effect, `cleared_boolean`, unless a rule redacts it. The gate fails until the field is
  kept, redacted or waived. The requests still count as matches, as with every uncompared effect.
- **Rejected:** Undoing S2, since a stored personal value cannot be taken back. Marking the cleared values in a capture, which
  discloses them. Random booleans in the snapshot, with which the control leaves production's path for half of the rows.
- **Cost:** A correct candidate fails the gate too until each such field is decided, even one that is never true. A worker masks
  each capture once more; its CPU time was not measured. A column that only selects a branch, and is never written or returned, is M6.
- **Not covered:** Writes to Kafka and Redis, and calls to stubs. See TOKEN-7.
- **Test:** `tests/cases/masking/cleared_boolean_regression_matches.py`, and `cleared_booleans.rs` in `crates/masking/tests`

# A new `CHECK` or a further grant ended the change log (OPERATOR-2)

- **Found by:** a tester (a model), whose part was the operator's tools.
- **How it showed:** Each made the follower diverge. The second reload waited for `min_interval`, and regressions matched
  meanwhile.
- **Cause:** A dump has a table's checks inside `CREATE TABLE`, and all of its grants in one entry. A changed entry was never
  repeated.
- **Fix:** If a table's entry without its newest checks has the former hash, those checks are added. That needs no new stored
  format. A table's grants are reset and restored. The tester also saw divergences that remain: an added column with a backfill
  and `SET NOT NULL` in one transaction, an added column of an `INHERITS` parent, and a dropped column with a foreign key.
- **Test:** `tests/cases/runbook/added_check_ends_change_log.py`, and `repeats_new_checks_and_changed_grants`

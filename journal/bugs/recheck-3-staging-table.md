# A staging table ended the change log after a new partition (RECHECK-3)

- **Found by:** a tester (a model), whose part was the fixes of evidence, states, restoration and the follower.
- **How it showed:** The follower diverged with "has had another name", although nothing was renamed.
- **Cause:** The fix of OPERATOR-3 took any recent row type for a renamed one, also that of a new table.
- **Fix:** A row type counts only if it was written after its creation, which its row in `pg_depend` dates.
- **Test:** `tests/cases/runbook/staging_table_ends_change_log.py`

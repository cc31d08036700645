# The rows that were inserted after the change log's end lost the candidate's values (LOGEND-1)

- **Found by:** not recorded. It was on the list of open bugs.
- **How it showed:** After the next generation, the candidate read production's values, and the rest of its session was
  `state`.
- **Cause:** Nothing showed which key production's row had got.
- **Fix:** The difference is logged with the control's row. The next engine takes the key from a response, or looks the
  row up by its values, parents first, and logs the key that it has found.
- **Cost:** One or two statements for each table of a moved session, which read the whole table if no index fits. If no
  row fits, the session is `state` as before.
- **Test:** `tests/cases/failover/ended_change_log_loses_patch.py` and
  `tests/cases/faults/shared_values_of_inserts_after_log_end.py`.

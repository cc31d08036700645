# Requests were skipped as `retention_expired` without a purge (RECORD-6)

- **Found by:** an independent tester (a model).
- **How it showed:** After a shadow database died twice during a commit, 126 of 571 saved requests were dropped.
- **Cause:** The new attempt met the previous attempt's commit, and took every moved cursor for a purge. The margin also
  never shrank.
- **Fix:** It asks the log whether retention has reached the cursor. The margin starts again after 10 minutes without a
  purge.
- **Test:** `tests/cases/failover/false_retention_expired.py`

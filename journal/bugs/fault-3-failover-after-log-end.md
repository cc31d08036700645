# A restart after the change log's end lost a session's patch (FAULT-3)

- **Found by:** a tester (a model), of the whole system under faults.
- **How it showed:** After the next generation, the candidate read production's value in place of its wrong one, and
  matched.
- **Cause:** The restoration read no attachment of the requests after the log's end. The session's next verdict then had
  none, which says that no earlier one has any.
- **Fix:** It reads the attachments of all requests. Their dates decide which differences apply.
- **Cost:** A session that moves after the log's end waits for its earlier verdicts, as it does before that.
- **Test:** `tests/cases/faults/failover_after_log_end_loses_patch.py`.

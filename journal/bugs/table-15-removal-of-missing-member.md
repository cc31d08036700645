# A missing Redis removal matched if the copy lacked the member (TABLE-15)

- **Found by:** an independent tester (a model), from the code.
- **Symptom:** A candidate could omit an `HDEL`, `SREM` or `ZREM` of a member that only production had.
- **Cause:** An execution alone was compared by the key's net change.
- **Fix:** Each name that the execution tried to remove, and that the key lacks afterwards, is reported as removed.
- **Cost:** Removing only after `SISMEMBER` differs from removing always, as it does for keys.
- **Test:** `redis_effects::an_execution_reports_its_net_changes_which_an_undo_reverts`, which expected no write for this
  before.

# `GETDEL` of a missing key differed from `GET` and `DEL` (RELAY-3)

**Found by** an independent tester (a model).

**Symptom.** A candidate that replaced `MULTI`, `GET`, `DEL`, `EXEC` with `GETDEL` had 12 mismatches of 12.

**Cause.** A `DEL` that found nothing was a write, and such a `GETDEL` was none.

**Fix and cost.** Those of [RELAY-2](relay-2-write-to-missing-key.md). `GETDEL` is a `DEL`.

**Tests.** `an_execution_reports_its_net_changes_which_an_undo_reverts`, `stores/redis_getdel_is_mismatch.py`.

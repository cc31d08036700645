# A wrong `EXPIRE` matched if the copy lacked the key (RELAY-2)

**Found by** an independent tester (a model).

**Symptom.** The snapshot omitted pickled keys. A wrong time to live, an omitted `GETDEL` and an omitted `LREM` gave 36 matches of 36.

**Cause.** The replication stream lacks a write that found nothing, and the fix of STORE-4 took only five commands from `MONITOR`.

**Fix.** `parse_conditional_write` gives each command that changes only what exists the form in which the server would replicate it.
One that was not replicated is a write too.

**Second fix.** `LMPOP` and `ZMPOP` count as the pop of their first key. `SPOP`, `LMOVE` and `RPOPLPUSH` count once in an execution, under their own names, so an idle worker's poll is a job that
shares no field with a request's push. Counting them only before the first timer was rejected by reading: a candidate that waits a little longer would lose its pop.

**Not covered.** A blocking pop that times out. Every idle queue worker repeats one, so each would become a job with an effect. `XAUTOCLAIM` fails on a missing key, which the response shows.

**Cost.** If the key is missing, `GETDEL` or `GETEX` differs from a `GET` that is followed by `DEL` or `EXPIRE` only on a hit. A copy cannot
tell whether production had the key.

**Tests.** `an_execution_reports_its_net_changes_which_an_undo_reverts`,
`a_concurrent_conditional_write_is_reported_once_whether_or_not_its_key_exists`, `stores/redis_write_to_missing_key_matches.py`, `protocols/redis_omitted_no_op_matches.py`.

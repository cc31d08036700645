# A wrong `EXPIRE` matched if the copy lacked the key (RELAY-2)

**Found by** an independent tester (a model).

**Symptom.** The snapshot omitted pickled keys. A wrong time to live, an omitted `GETDEL` and an omitted `LREM` gave 36 matches of 36.

**Cause.** The replication stream lacks a write that found nothing, and the fix of STORE-4 took only five commands from `MONITOR`.

**Fix.** `parse_conditional_write` gives each command that changes only what exists the form in which the server would replicate it.
One that was not replicated is a write too.

**Second fix.** An `LMPOP` or `ZMPOP` of one key counts as a plain pop. `SPOP`, `LMOVE` and `RPOPLPUSH` count once, under their own names, if neither side has waited before its response
([RETEST-7](retest-7-idle-polls.md)).

**Not covered.** A blocking pop, a pop of several keys, and those three in a request that waits or after its response. An idle worker sends the same commands. `XAUTOCLAIM` fails on a missing key, which the response shows.

**Cost.** If the key is missing, `GETDEL` or `GETEX` differs from a `GET` that is followed by `DEL` or `EXPIRE` only on a hit. A copy cannot
tell whether production had the key.

**Tests.** `an_execution_reports_its_net_changes_which_an_undo_reverts`,
`a_concurrent_conditional_write_is_reported_once_whether_or_not_its_key_exists`, `stores/redis_write_to_missing_key_matches.py`, `protocols/redis_omitted_no_op_matches.py`.

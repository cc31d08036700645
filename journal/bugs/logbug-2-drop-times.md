# A run's ledger lacked drops, or gained later ones (LOGBUG-2, 3, 12, 13)

**Found by** an independent tester (a model).

**Symptom.** With 900 of 1,000 requests dropped while the controller was down, or by a tee whose agent started after the run, the
report had `copied` 100 and the gate passed. A finished run also gained later drops after a controller restart, and under steady drops.

**Cause.** The log stored only counts. The controller polled them and dated each change from state in its own memory, with one
time for all producers. It merged old samples across the bounds of runs.

**Fix.** Each shard records an interval for every drop in the entry that counts it: from the producer's previous `complete_through`,
or the tee's start, to the next tick. An agent no longer advances `complete_through` past a drop that it has not reported. Samples merge
only if they overlap the same runs. Drops that an earlier release counted still come from the controller's stored history.

**Rejected.** Replicating the controller's memory: its outage would still be one interval, and would put the drops into idle ranges too.
Timestamps on drops: the tee has only counters.

**Cost.** Shard checkpoints and controller commands have version 3. A checkpoint grows by at most about 200 KB for each drop reason.
A report makes two more calls to each shard.

**Tests.** `crates/log/src/tests/drops.rs`.

# `ledger` showed nothing while one shard was down (H6, in part)

- **Found by:** a tester (a model), whose part was the log.
- **How it showed:** With the replicas of one shard stopped, `ledger` printed only an error.
- **Cause:** It needed the status of every shard.
- **Fix:** It prints the other shards' terms, names the missing shard, and exits with 2.
- **What remains:** `ledger --json` and `report` still fail. A program would take partial totals for whole ones, and a gate must not pass on a part of a run.
- **Test:** `tests/cases/log/ledger_needs_every_shard.py`
- **Cost:** None.

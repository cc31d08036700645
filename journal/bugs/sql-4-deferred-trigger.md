# An added deferred trigger gave past states the effects of later commits (SQL-4)

- **Found by:** a tester (a model), of the database side of replay.
- **How it showed:** 19 of 20 correct reads of a total that the trigger maintains were mismatches.
- **Cause:** The applier writes up to 60 of production's transactions as savepoints of one. The trigger fired at that
  one's commit, under a transaction ID that precedes all of their states.
- **Fix:** After each of production's transactions, the writer sets the added deferred triggers `IMMEDIATE` and
  `DEFERRED` again. `SET CONSTRAINTS ALL` would also defer those that are initially immediate. A writer with triggers
  now keeps the boundaries of transactions on every path, also in a private database and while it skips states.
- **Cost:** Two statements for each transaction and deferred trigger, in the same round trip.
- **Test:** `tests/cases/sql/deferred_trigger_corrupts_states.py`

# One flipped bit on each replica lost intact entries (LOGBUG-8)

**Found by** an independent tester (a model).

**Symptom.** After a restart of all three, about 540 of 2,000 captures were left, although every entry was intact twice.

**Cause.** Recovery cut the log at the first corrupt entry before asking a peer, and the peers then agreed on their shortened logs.

**Fix.** Recovery keeps the intact records after a gap. Before the replica describes its log, it asks its peers for the gap. Two logs with
entries of one term are equal up to the earlier of them, so a peer can supply exactly what was there, even from behind a gap of its own. The
rest is discarded only when every voter lacks the entry, as after a torn write.

**Rejected.** Reporting the last intact entry and stopping: after a power loss everywhere, torn writes would stop the shard for good.

**Corrupt on every replica.** Such an entry looked like a torn write, and silently ended the log. Each replica now records a recently committed
entry in the file `committed`. With a gap up to that entry that nobody can fill, it keeps the later entries and waits. With `--trust-disk`, and
if no replica has applied the entry, an empty command replaces it everywhere. The file is not synced, so after a power loss it may be 30 s old.

**Cost.** The repair needs room for one more segment.

**Tests.** `a_corrupt_entry_on_every_replica_loses_nothing`, `an_entry_that_is_corrupt_on_every_replica_costs_no_later_one`, and the simulation's random faults.

# One flipped bit on each replica lost intact entries (LOGBUG-8)

**Found by** an independent tester (a model).

**Symptom.** After a restart of all three, about 540 of 2,000 captures were left, although every entry was intact twice.

**Cause.** Recovery cut the log at the first corrupt entry before asking a peer, and the peers then agreed on their shortened logs.

**Fix.** Recovery keeps the intact records after a gap. Before the replica describes its log, it asks its peers for the gap. Two logs with
entries of one term are equal up to the earlier of them, so a peer can supply exactly what was there, even from behind a gap of its own. The
rest is discarded only when every voter lacks the entry, as after a torn write.

**Rejected.** Reporting the last intact entry and stopping: after a power loss everywhere, torn writes would stop the shard for good. For
the same reason, an entry after the checkpoint that is corrupt on all its copies still ends the log there.

**Cost.** The repair needs room for one more segment.

**Tests.** `a_corrupt_entry_on_every_replica_loses_nothing`, and the simulation's random faults.

# Replacing three disks in turn lost the log (LOGBUG-1, OPERATE-1, LOGBUG-11)

**Found by** two independent testers (models).

**Symptom.** `ready log` passed about a second after a node started empty. After the third node, 0 to 20 of 1,231 captures were left. The
empty node was also made the leader, and `ledger` failed until it had copied everything.

**Cause.** A replica is active once it has a checkpoint. Only member changes looked at the entries that it lacked.

**Fix.** `count_missing_entries` decides `ready`, `status`, leadership and member changes. It now also counts the entries that were
committed while the replica was down, and an index that is over 4,096 entries behind. A leader that lacks entries hands over. An object that
no member has is not counted, or it would block every restart until it expired.

**Rejected.** Comparing with the current commit index: under load a follower always trails it, so the probe would flap.

**Cost.** A rolling replacement takes as long as the copying.

**Tests.** `a_voter_is_not_ready_until_it_has_every_retained_entry`, `preferred_leader_leads_only_while_it_has_every_entry`.

**The script's own fault.** After the fix it still missed captures now and then: in 2 of 7 runs, the oldest 10 and 20. Both times the export's
"retention has purged captures through" had advanced by exactly their 100 and 200 ms, while a node with the old `retention_bytes` led. Replicas
cut their spans at different ticks, so a new leader can purge the rest of its oldest span. The script now raises the limit on every node before it
lists the expected captures. One run had 99 of 100 new captures; inferred: it compared the wall clock with cluster time. It now leaves a margin.

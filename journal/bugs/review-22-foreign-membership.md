# Another cluster's membership made replicas delete their entries (REVIEW-22)

**Found by** an independent reviewer (a model).

**Symptom.** Three configured nodes had formed a log of their own. After a 10 s partition of the original three and the loss of
one disk, all 200 captures were gone.

**Cause.** A replica without a leader asks all configured nodes whether it has been removed, and took the newest membership without
comparing identities. The fix of OPERATE-19 made a removed replica delete every applied entry, and not only its sealed segments.

**Fix.** Only the reports of replicas without a conflicting identity count. A node of an earlier release states no identity, so it
counts only if the asking replica has it as a member.

**Cost.** One more call per peer every 3 s, on a replica without a leader.

**Tests.** `the_membership_of_another_group_removes_no_replica`, `log/foreign_group_evicts_segments.py`.

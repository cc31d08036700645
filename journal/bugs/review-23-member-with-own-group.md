# A member that had formed a group of its own led without the captures (REVIEW-23)

**Found by** an independent reviewer (a model).

**Symptom.** A log grew from one node to three. The first node got an empty disk and its original one-node file. It became `ready`
and the leader, and `capture export` had 0 of 200 captures.

**Cause.** The node formed a new group, whose entries had the same terms and indexes as the real ones. Raft messages carry no identity.

**Fix.** No other node can campaign or lead in a group that has only ever had one member. A replica of such a group aborts on an append,
vote or snapshot request from another node, before Raft sees it, and names the remedy. One that is below its rejoin floor is exempt.

**Rejected.** Only refusing the request, or a check by the leader: clients would still read from the duplicate group and write to it.

**Second fix.** Until that request the duplicate saved captures, and told agents that the log had been replaced, so they discarded their queues and
the ledger counted 16,384 unsent requests as `gateway_lost`. A duplicate with several members was never detected. Now votes, appends, snapshots and
fetches carry the group's identity. The controller activates no fingerprint on a replaced shard until every configured log node has answered
without a conflict, and without a fingerprint the shard neither saves nor resets an agent.

**Third fix.** `capture export`, `scan` and `ledger` still read a duplicate that they reached first, and the export exited with 0. They now apply the
controller's check to each shard without a fingerprint, and exit with 2. So before the first `apply` they need every configured log node.

**Cost.** Four new method names, with a fallback for earlier releases. A replaced log waits for every log node in the controller's configuration.

**Limits.** A controller whose configuration lists only the duplicate's nodes cannot tell.

**Tests.** `two_groups_of_one_name_exchange_no_entries`, `log/empty_founder_joins_with_own_group.py`,
`commands_refuse_a_new_shard_while_another_log_node_may_hold_its_captures`, `log/export_reads_duplicate_group.py`.

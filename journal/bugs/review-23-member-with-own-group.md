# A member that had formed a group of its own led without the captures (REVIEW-23)

**Found by** an independent reviewer (a model).

**Symptom.** A log grew from one node to three. The first node got an empty disk and its original one-node file. It became `ready`
and the leader, and `capture export` had 0 of 200 captures.

**Cause.** The node formed a new group, whose entries had the same terms and indexes as the real ones. Raft messages carry no identity.

**Fix.** No other node can campaign or lead in a group that has only ever had one member. A replica of such a group aborts on an append,
vote or snapshot request from another node, before Raft sees it, and names the remedy. One that is below its rejoin floor is exempt.

**Rejected.** Only refusing the request, or a check by the leader: clients would still read from the duplicate group and write to it.

**Limits.** Captures that the duplicate saves before the first such request are lost. In the script, where agents reach the duplicate
for 3 s, the ledger afterwards counts 16,384 requests that were never sent as `gateway_lost`; the cause is not examined.
A duplicate with several members is not detected.

**Test.** `reviews/empty_founder_joins_with_own_group.py`.

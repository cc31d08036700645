# Rejoining with an empty, old or corrupt disk

## Problem

Raft assumes that a replica keeps its votes and the entries it acknowledged. In a design experiment with 100 entries on
nodes 1 and 2, node 2 restarted empty and node 1 was cut off. With both openraft and raft-rs, node 3 became leader with
0 of the 100. A disk restored from a backup is worse, because it looks valid.

## Options

| Option | Result |
|---|---|
| Give an empty disk a new node ID and replace the member | Standard, but it does nothing for an old disk, and needs an operator or a second mechanism. |
| After every restart, refuse to vote until caught up with a leader | Deadlocks when all three lose power: nobody votes, so there is no leader. |
| Ask one peer, which makes a quorum | The model loses an entry in 11 steps. The peer that answers is the one that never had it. |
| Ask all other voters, then vote as though holding the best log among them | Chosen. |

## The protocol

Every promise that a replica made went to a peer that had already stored the term, or submitted the entry. So the
highest term and the most up-to-date log among all other voters bound what it can have forgotten: the floor.

1. **Consulting.** Raft is not running. The replica answers only questions about its own disk, so three rebooted nodes
   do not wait for each other.
2. **Catching up.** It has stored the floor's term, with a vote for nobody. It accepts entries, votes only for a
   candidate whose log reaches the floor, and does not campaign.
3. **Active**, once its own log reaches the floor.

The cost is that a reboot while another replica is down stops the shard. A process restart is much more common, so an
active replica copies its durable position to tmpfs after every fsync, before it acknowledges. If the disk is at or past
that marker, it needs only one running peer ([restores](restores.md)). `--trust-disk` is the operator's way out when the third replica is gone for good.

Two details were wrong in the first sketch:

- A leader sends entries before its own fsync. If it reported only its durable log, the floor would miss an entry that
  it later commits on the strength of the forgotten acknowledgement. If it reported its in-memory log and then lost
  power, nobody could ever reach the floor. So it notes its last entry, waits for the fsync, and then answers.
- The peer that defined the floor can lose its disk too. So an unreached floor is measured again every 3 s.

## Forming a group

All empty means a new group; one empty means a lost disk. The same consultation tells them apart, so there is no
initialization command: a group forms when every configured node reports no entries and the same initial members.

Asking only the three initial members was not enough. Adding nodes to the configuration changes the placement, and
three new nodes would form the shard a second time. So non-members are asked too, and they store the first term that
they see. A configuration that omits all real members then stops with an error instead of starting an empty shard.

## Evidence

**Model** (`crates/replication/src/rejoin/model.rs`, stateright, calling the production decision function). Three
nodes, two terms, two entries. Any node reboots, and one returns with any earlier state of its disk. It does not model
membership changes, the marker or the renewal of the floor; the simulation covers those.

| Variant | Result |
|---|---|
| The protocol, one reboot | safe in 257,842 states |
| The protocol, two reboots (`SHADOWTEE_MODEL_REBOOTS=2`) | safe in 2,931,929 states |
| Plain Raft | loses a committed entry in 10 steps |
| Asks one peer | loses a committed entry in 11 steps |
| Adopts the term, ignores the log | loses a committed entry in 12 steps |
| Respects the log, ignores the term | two leaders in one term in 9 steps |

**Simulation** of the production code. With `should_trust_disk`, 13 of 20 seeds fail: 11 lose a committed entry, one has
two leaders in a term, and one trips an assertion in openraft. The first attempt at this check caught nothing in 200
seeds. The switch also skipped formation, so no group ever ran. It now applies only to a disk with entries, and a
compound fault erases the victim while the other copy is cut off.

With the protocol, seed 65 stalled forever. A new leader held the only copy of an uncommitted entry, the entry had been
corrupted on disk, and so nothing after it could be replicated. A leader cannot take an entry back, but recovery can, so
the node now aborts in that case.

With that fix, seeds 60 to 1,499 of the three-replica test passed, with about 70 faults each. The test with five nodes
and member changes passed its first 500 seeds.

A later run, with other timing, found a damaged segment that was never repaired. Its corrupt entry had expired on both
peers, but the segment also held retained entries, so it was neither copied nor purged, and would have blocked member
changes. Such a segment is now deleted, and its retained part is backfilled.

The same search found a follower that waited forever for a corrupt, unapplied entry that its peers had purged. It now
aborts too, and gets a checkpoint after recovery. All three findings were stalls after corruption; no seed lost an entry.

## A group with one voter

One flipped bit in a lone controller's open segment emptied the run list and undid the kill switch. Recovery took it for a
torn write, cut the segment there, and "rejoined" a group with no peers.

| Option | Assessment |
|---|---|
| Refuse if an intact record follows the bad one | Misses the last record and any truncation, and a torn batch can have intact later pages. |
| Refuse if the marker in `/dev/shm` is ahead | Misses everything after a reboot or in a container. Kept for directories of release 0.1. |
| Write the end index without fsync | After a power loss it trails by up to the writeback interval. |
| **Sync the end index to a second file before acknowledging** | Chosen. One more fsync per batch, only while the group has one voter. |

Only the chosen one was built. The check reads before recovery writes, so a refused start leaves the files for repair. Whether
the group has one voter comes from its membership and not from the configuration, which already lists three controllers before
`controller reconfigure` has added two.

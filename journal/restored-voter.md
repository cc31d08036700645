# A voter that is restored with its memory (L1)

## Problem

Without VMClock's generation counter, a restored log node that is still running can elect a stale replica, and saved captures are lost. [Restores](restores.md) has what was built. The
question here is whether any protocol can do better, and what the default should be.

## No protocol can

Take the voters A, B and C, and two executions that are equal until time `t`.

| From `t` | Execution 1 | Execution 2 |
|---|---|---|
| C | Is cut off | Is cut off |
| A | Is paused | Is saved as an image, and acknowledges an entry to B |
| B | Crashes for good | Commits that entry, and then crashes |
| Later | A resumes, and C is reconnected | A is restored from the image, and C is reconnected |

A and C then have the same memory, disks, clocks and messages in both. In execution 1, they must elect a leader, since a majority is intact. In execution 2 that loses the entry. So whatever they
compute, one execution goes wrong. Only a witness outside both can tell them apart: the hypervisor, B, or the client that got the acknowledgement, which may be gone too.

| Attempt | Why it fails |
|---|---|
| Followers exchange their positions, so that C can vouch for A | C has heard nothing since `t` in both executions |
| Compare the wall clock with the monotonic clock | A pause and a restore move both in the same way |
| Linux's event for a new VM generation ID, which more hypervisors have | It arrives asynchronously, so the node can vote first. No hypervisor was available to try it |
| Acknowledge only after all three voters | One stopped node stops the shard |

## The default

The loss needs two of three copies to be wrong at once, while the third is unreachable: one rolled back by an operator, and one stale. That is the class of two lost disks, which no promise covers.

| Default | Result |
|---|---|
| Without the counter, do not vote | No log on bare metal, in containers or on most hypervisors. Every operator would set the override, and nothing would be safer |
| Without the counter, elect only with all voters after any gap in contact | Safe, but execution 1 stops the shard. Its faults are ordinary, and agents drop captures while it is stopped |
| Use the counter where it exists, trust a marker only beside a running voter, and have `doctor` warn | Kept. It loses data only after an operator's restore that omits the documented reboot |

No code changed. L1 stays a stated limit.

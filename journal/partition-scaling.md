# More partitions for a live run, and fewer on a slow worker

## Problem

A live run chose its partitions from the traffic at its start, so one that started at night had one for each shard all week. And on [the fleet](fleet-runs.md#b-300-gateways),
a few slow hosts made two runs end over 2 minutes late.

## Adding partitions

Only the chosen option was built. The others were rejected on paper.

| Option | Why not |
|---|---|
| Start every live run with all that the workers can hold | A service with 5 requests/s would get 32 copies on 32 cores. The race check and Redis also see less in each of many partitions. |
| Apply the rule of the start, one for 200 requests/s, continuously | Services differ by a factor of 1,000 in what one partition can do. |
| More serving pairs in one partition | It uses neither a second thread nor a second worker. |
| End the partitions at one future time, as a shard split does | The old partition would replay the whole backlog alone. |
| Divide only the partition that lags | A partition is identified by its slots, and a later shard split could then repeat those of an earlier one. |
| **Divide all of a shard's partitions, each at its own cursor** | Chosen. It is one Raft entry. The old partition is finished at once, the log refuses its next commit, and its parts take over its sessions as after a failover. |

The controller used to compute a run's partitions from the slot table, in parallel with the log. It cannot compute a cursor, so it now copies each partition's period from the shards' status.
That one path also handles splits, a restored log and a restored controller.

The signal is the backlog, not the cursor's lag. A partition commits in order, so one confirmation holds its cursor for many seconds while it keeps up, and more partitions would only repeat that confirmation.

## Slow workers

| Option | Why not |
|---|---|
| The hosts' steal time | It misses a slow disk or a busy neighbor, and says nothing about a worker that keeps up anyway. |
| Move whichever partition lags most | A partition with one busy session lags anywhere, and would move forever. |
| **Compare the median time that each worker's partitions need for their backlog** | Chosen. Half of the partitions move at a time, and both workers are then measured anew. |

**Two wrong guesses: a quarter at a time is enough, and a worker can keep its last partition.** With those rules, [the fleet](where-time-goes-fleet.md) made 101 moves in one run, and five workers went from
eight partitions to one in about a minute. The three that had half of their time stolen then took 50 to 71 s longer than any other worker for that one, partly during the next phase's pauses. The guess was that one partition is fast on any 8 cores. But an execution is a chain of
wake-ups, and each waits for the hypervisor: it took 1.8 to 2.8 ms there, against 0.7 ms on the median worker. The present rules have not run on a fleet of that size.

**A third wrong guess: a move costs about 20 s.** In the checkout's live run on 24 workers, seven partitions moved when its traffic had ended. One of them had settled nothing 74 s later, and the whole run
committed nothing for over a minute, since verdicts wait for other partitions' shared rows. Its target had 41% steal time: while all partitions wait for one another, a small backlog says little about a host. From the code, a moved partition also reads
up to 15 minutes of the run's attachments, and one that trails its new worker's others starts a state server of its own. How the 74 s divide was not measured.
So **a run with a database moves no partition for speed**, and FLEET-1 stays open for it. That needs a move that starts the new owner before it fences the old one.
A worker must now also trail the median worker, and not only its target.

## Reads from a slow leader

| Option | Why not |
|---|---|
| Cancel the handler when the client gives up | The reads take turns, so all would still time out together, and none would finish. |
| Wait without a limit while keepalives arrive | A leader with a stalled disk sends keepalives too, and would hold its readers after another has been elected. |
| **Wait while keepalives arrive, for up to twice the duration of recent reads** | Chosen. The first limit is the client's 10 s. A silent leader costs what it did. |

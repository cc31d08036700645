# An exact ledger that can fail

## Problem

An equation whose last term is the remainder always balances and proves nothing. The terms have to be
counted separately, on different machines, at different instants, and survive `kill -9`.

## The agent's commit

| Option | Assessment |
|---|---|
| Leave captures in the ring until acknowledged, and mask again after a restart | One stalled shard blocks the ring for all. The ring holds a fifth as many captures as the same memory does compressed. The second masking could use another policy or clock. |
| One byte ring per shard | 40 MiB over 8 shards cannot hold one 16 MiB exchange. |
| A state file in tmpfs | It outlives the ring that it describes, and needs its own cleanup. |
| **Page chains and two checksummed state slots, in the tee's memfd** | Chosen. One slot write commits the ring cursor, the counters and every queue. |

Only the chosen one was built. A freed page is reused only after the commit that frees it, since the
previous state still refers to it.

## Summing without a consistent cut

A report and the shards' counters are from different instants, so the naive sum is negative whenever
a shard is ahead. A marker in every stream, as in Chandy-Lamport, would need each shard to keep a
history, and one dead shard would freeze the ledger. Instead each batch carries the agent's own count
of requests for that shard. The distance between that and the report is what is in flight or newly
copied. What the shard saved or dropped is counted separately, from the records. So the equation holds
at every poll under load, which the process tests assert, and it fails if the agent loses one
record, which a unit test shows.

A gap in a producer's sequence can only mean that the log lost acknowledged data. Refusing it would
stall that gateway forever, so the shard accepts it and counts the missing requests as `log_unavailable`.

## Leases

A lease on one home shard would stop a whole gateway when that shard is down. So the request for a
lease is part of the report, which goes to every shard, and any commit grants it.

The size is a trade-off. A small lease makes `gateway_lost` tight, and turns a burst or an agent restart
into `no_lease`. 16,384 is about what a 64 MiB ring holds, so an absent agent loses little more to the
lease than it would to the ring. At 100 requests/s it overstates a lost host's loss a hundredfold.

A renewal used to apply only once it was committed, so a log outage that outlasted the lease dropped copies
as `no_lease` beside an empty queue. A lease of the queue's size would have made `gateway_lost` five times
looser. Now the agent applies its renewal at once. The ledger loses nothing by that: if the host is lost in such an
outage, its count of `no_lease` drops was lost too, so the same requests are uncounted either way. And every
append carries the newest report, so no saved record is outside a committed lease.

## Requests that were in no counter

A gateway that started and ended without an agent served 600 requests, the ledger had none of them, and `ledger` exited
with 0. The same held for requests past the lease of a host that was cut off and then lost.

| Option | Assessment |
|---|---|
| Map the counters from a file | Exact after `kill -9`. But writeback write-protects the page, and the request thread's fault can wait for the file system's journal. |
| Map them from `/dev/shm` | Exact and never waits, but containers do not share it, and a reboot clears it. |
| Enforce only committed leases again | Drops copies in every outage over 20 s, and the count of those drops dies with the host too. |
| **The tee's background thread writes a file every 50 ms, and at its exit** | Chosen. Exact after a normal exit. A kill adds a bound. |

Only the chosen one was built. The file was first put beside the socket. That was wrong: only the agent may write there,
since whoever can replace the socket receives unmasked traffic. It now has its own directory.

A host that is destroyed takes the file with it, and the log cannot know when it stopped serving. So each shard measures
every producer's rate. The bound grows to cover the time until a successor appears, and without one `ledger` fails once that
rate would have used up the lease. Failing for every lost host was rejected, since the lease does bound a short silence.

The same rate gives the estimate. With two hosts at 240 requests/s each, a lost host cost 28 copies. The bound was 16,260, which
the gate had taken for traffic, and the estimate 122. It is a whole flush interval, twice the expected loss, on purpose.

## Which run a drop belongs to

A run first counted the drops that were *counted* until one closing lag after its end. After a pause of the log, 846 were
counted later. Then the controller sampled the ledger and dated each sample, which lost the times whenever it was down.
Now [each shard dates a drop](bugs/logbug-2-drop-times.md) in the entry that counts it. Timestamps on the drops themselves would be
exact, but the tee has only counters.

## Growth

The first version kept every producer forever. At one deployment a day on 300 gateways, that is 110,000
entries a year in every status reply. Shards cannot fold producers independently: the final report may
have reached only some, and the others would later count the producer as lost. Shard 0 now commits the
sum first, and the others copy it.

## Overload or outage

Shedding on queue fill alone is wrong twice. One dead shard fills four fifths of the queue, and would shed
most sessions of the healthy shards. And the backlog of an election looks like overload for a moment, while the
threshold takes up to 20 s to recover. Pressure therefore counts only shards that answer, and uses the minimum
queueing delay over one second.

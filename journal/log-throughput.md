# Throughput and failover of the replicated log

## Problem and roofline

The targets are 300,000 captures/s on three 2-core nodes, and 8 µs of CPU per capture over all replicas. With 8 captures
in a 4.4 KB entry, that is 37,500 entries/s, 64 µs per entry, and 166 MB/s into each disk.

Measurements used three 2-core virtual machines and a fourth for 300 clients, because a shared build machine gave
meaningless rates. Their limits:

| Resource | Measured | Allows |
|---|---|---|
| Buffered writes (`dd`, then fdatasync) | 176 to 262 MB/s | 320,000 to 470,000 captures/s |
| `O_DIRECT` overwrites | 800 to 910 MB/s | |
| CPU | At 117,000 captures/s the node had 0.65 of 2 cores, the network tunnel 0.35, another system process 0.26, and the hypervisor took up to 0.26 | about 150,000 to 190,000 captures/s |

So these machines cannot show 300,000. The CPU per capture is still our own miss: 12 µs against 8.

## What was tried

CPU is µs per capture over all replicas. Variants alternated; each range covers three runs.

| Change, by itself | CPU at 50,000/s | Saturated: captures/s, CPU | Kept |
|---|---|---|---|
| Baseline of the first series | 42 to 44 | 116,000 to 121,000; 16.3 to 18.5 | |
| 4 ms between batches | 38 to 39 | 125,000 to 131,000; 14.9 to 16.7 | replaced |
| Then one Tokio worker instead of two | 36 | 124,000 to 131,000; 14.4 to 14.8 | no: the real node also indexes and serves reads |
| Then mimalloc | 35 to 36 | 126,000 to 132,000; 13.4 to 14.4 | no: 5% for a new dependency in every process |
| Baseline of the second series, with 2,000 appends in flight instead of 1,500 | 40 to 42 | 139,000 to 142,000; 13.5 to 13.7 | |
| `commit_interval` of 20 ms, aligned across a node's groups, without commit-only messages | 23 to 25 | 144,000 to 152,000; 11.9 to 12.3 | yes; p50 rises from 14 to 21 ms |
| Then 32 captures per entry | | 165,000 to 188,000; 9.8 to 10.7 | up to the agents |

The two parts of `commit_interval` were not measured separately. It is zero by default, which suits the controller.

The profile at saturation is flat, and 65% of it is the kernel. Zeroing and faulting in fresh pages is 17%, wake-ups
13%, the allocator 6%, and TLS and checksums together 5%. We expected TLS to matter, and it does not. The design
prototype's 5 µs had no client connections; here every entry also costs a read, a write and a wake-up.

`O_DIRECT` on recycled segments would remove most of the 17%. It was not built, because live replay reads every entry
one closing lag after it was written, and the page cache makes that read free. It is the next thing to measure.

## Two failures that only load showed

**Handshakes.** A leadership handover stalled appends for 0.5 to 1.3 s. 300 clients connected to the new leader at once,
and the profile was all P-384 arithmetic: that is rcgen's default curve, and ring has no assembly for it. Certificates
now use P-256.

**Retries kept a slow leader slow.** In the first power-cut test nothing was lost, but one group acknowledged nothing for
35.6 s although it had a leader, and 23,398 appends failed. The backlog made every commit slower than the clients'
700 ms timeout, each timeout sent a duplicate, and the replicas stored 2.3 GB for 1.5 GB of appends.

Longer timeouts would slow the failover from a paused leader. Shedding at the leader would have every client resend its
payload every 40 ms. Instead an append moves on only when its connection has been silent, keepalives included. A leader
that is alive but partitioned fails its pending proposals after 1 s. In the same test, the longest outage fell to 8.2 s
(power was off for about 5 s of it), no append failed, and the replicas stored 1.5 GB.

## Does the power-cut test detect a missing fsync?

Yes. With `fdatasync` replaced by a no-op through `LD_PRELOAD`, one cut to all three replicas lost 12,432 of 33,753
copies. With it, the two runs of five cuts each lost none of 2.1M.

# What executing suspects again may cost

## The problem

The [two-stage worker](two-stage-replay.md) was right on shared data, and too slow wherever many requests mismatch. On one 8-core
VM, `make baseline` with 10% mismatches compared 136 requests/s. `pantry`, whose hashed tokens rule out lanes, had 133 to 225 `budget`
verdicts in 2,764. A live run that fell behind stopped verifying matches, which turned slowness into false matches.

## Session replays

| Option | Outcome |
|---|---|
| One batch at a time, on new sandboxes, from each session's start | What there was. A hot session is executed again for every batch, and nothing else runs during a confirmation. |
| Several runners, and checkpoints: a session's rows are undone for another session and written again to continue | Kept. Alone, it left `pantry` at 91.6%. |
| Add a runner by the last half second of `/proc/stat`, not by the load average | Kept: 95.8%, with the changes below. The load average showed the sandboxes' start for a minute after it, while 74% of the CPU was idle. |
| Continue a session's first passes while its earlier suspects are confirmed, and settle in order | Kept: 99.96% and 99.78%. One session had most of the requests, and each of its jobs had waited for three passes from its start. |
| No undo between sessions | Rejected. One session's wrong row would be another's mismatch. |
| One pair of sandboxes for first passes | Not built. It would halve their cost, but a regression only in rows would need a further pass each time. |
| Start further passes from saved rows | Not built. It loses memory, and a late write that the first pass overtook. |
| Lanes that follow the control's transactions in the concurrent replay | Not built. It would serve hashed tokens and runs without a change log, but needs a log on disk and each side's identifiers. |

A third run of the final design, on the VM that had given 99.96%, gave 95.08% with 134 `budget`. The cause was not found: either a commit in
between made it slower, or the run is close enough to its lag limit for chance to decide. The same work as a later replay took 12 minutes.

## Lanes

`make baseline` with `--rate 300 --peak-rate 4000`, 39,752 requests, on one 8-core VM. One run each, so small differences mean nothing.

| Step | Compared per second | Checkouts in lanes, of 5,776 |
|---|---|---|
| `snapshot create` made a generation without a change log, so these were session replays | 136 | |
| It asks the follower; one round for a known regression; prepared barriers; no lane for a column's default; no statistics that say "empty" | 326 | 5,776 |
| The same with `max_lanes = 3`, and session replays for rebuilt requests (a bug) | 187 | |
| Linked contenders displace each other too; idle checks on another thread | 360 | |

The gains of the second row's changes were not measured separately. That run is mostly start-up: 30 s pass before each field is measured and each
regression confirmed, and the first 256 matches of each route are 6% of it. In the steady state of a live run at 500/s, 12% of the requests
went to a lane, for 10% mismatches, and each took one round.

- **Empty tables.** The snapshot's `ANALYZE` recorded that the order tables were empty, so statements prepared at startup scanned them for
  the whole run. Scans were a fifth of all CPU.
- **Idle checks** were half of the partition's thread, which was 85% busy.
- **A round still costs about 25 ms of CPU** on those VMs, spread over both services, their databases, the WAL senders and the worker.
  No single part is above 10%. Batches would divide most of that, and are what the next factor of ten needs.

On 32 cores, with `--peak-rate 10000 --duration 8s`, 4f56dd9 compared 615 requests/s and 2303358 compared 4,172 (medians of three). Four times the
cores gave less than twice the rate. Where that run is limited was not profiled.

Not done: giving a mismatch from the concurrent replay alone once its field is a known regression. It would cost nothing, but the session would
have no patches, and a race in that field would be blamed on the candidate.

## Wrong guesses

- **Only unlinked contenders are spurious.** A four-digit subtotal is a rare value, so it linked most checkouts to each wrong order.
- **The request that shares most with a row wrote it.** An update also has the columns that an earlier request wrote. Only keys and changed
  columns count now. A review found this, and no test had.
- **Fewer lanes waste less on applying changes.** A lane mostly waits, so three were slower than eight.
- **A rebuilt request needs its patches.** Those that precede the run never had any, and sent hot sessions to session replays.

# One way to restore a session

## Problem

A failover, a new generation, a stall and the end of a change log each rebuilt a session in their own way. Fourteen bugs came from the differences between those
paths. Under 428 faults, 379 of 31,641 requests lacked a write of their session or had it twice.

A model made that visible without processes. Three sessions make 60 random writes to five rows, random events move them, and each read is compared with a run that met no
event. With an adapter for the former calls, 885 of 1,000 seeds failed. The model covers the code without I/O: dates, order, patches, shared rows, the queue and compaction.
Lookups and the split of a request at the log's end have case scripts instead.

## Decision

| What | Its only source |
|---|---|
| Shared rows | The run's shared differences in commit order. A session's restoration does not touch them |
| A session's patch | Its differences, which have their logged form before they are first applied |
| What production's rows represent | Everything until one time, `log_end`. A snapshot without a log is a log that ends at once, and a stall is an end that may be withdrawn |
| Writes after `log_end` | A repetition of those requests |

A session stays on its `log_end` until `restore_session` rebuilds it. The state of that time is held meanwhile, since a log that continues would otherwise drop it under
the requests in flight.

## Options

Only the last of each table was built. The others were rejected by reasoning.

| Writes after the log's end | Against |
|---|---|
| Log each side's writes | Identifiers and process memory need the repetition anyway, and a run without a change log would log every write |
| Repeat them, and log only how many transactions of a request the log has | A restoration costs one execution for each such request, as before |

| Shared values of any age | Against |
|---|---|
| Read all of the run's commits at each start | A start grows with the run, and retention purges them. It is what a run's first 12 minutes do |
| Copy the rows from the partition's older engine | It does nothing for a failover |
| Write an engine's folded rows to the log | They depend on its generation, and its positions give no exact cut by date |
| A reader of its own compacts the log's differences by date | One partition reads the commits twice |

| A key or UUID that is valid on one engine only | Against |
|---|---|
| Make the session `state`, as before | No verdict for the rest of each session that inserts in the 10 minutes after a log's end |
| Seed the migration's random numbers | It misses those that the service draws, the applier's defaults, and every later generation |
| Share the migrated image | [Migrations](migrations.md) has its cost, and the next generation draws again |
| A patch that finds its row by value in each execution | A scan for each execution, and it fails once the row changes |
| Look the row up once, by the values that the difference carries | A row that others have changed in most columns is not found. One that was deleted can be confused with an older one that has the same foreign keys |

## Wrong guesses

The model found the first three, and the load test the fourth.

- That a delete and a new insert of a row fold to its differences. The deleted row kept its added columns as if production had them.
- That an unlogged write can be dated at its response. The session's next write without a counterpart is dated at production's last commit, which precedes that response.
- That a row's first private difference can start from the shared row. After the log's end that lacks the session's own shared differences.
- That a history has no transaction after `complete_through`. Its last one is a nanosecond later.
- That updates can be shared after the session has got them. A delete then no longer showed that the session had inserted its row, and hid other sessions' rows with that key.
- That the script of FAULT-8 needs only a restart during a stall. It passed on the old code until its sessions ran one at a time.

## What remains

- The updates that sessions share without a change log are not logged. After a failover both sides lack them.
- An engine whose log has ended, or that has none, reads all commits since then when it starts.
- A client that is active for longer than `max_age` is restored from its last `max_age` only.
- LIMIT-9 and B7 have no fix. A session whose earlier request was purged and one that had none leave the same log. Two dropped copies with different bodies leave the same
  gap, and without a change log nothing else has their rows.

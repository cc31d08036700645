# Learning each fact once, and windows without work

## Problem

`delivery` replayed at 1 to 3 verdicts/s. The counters of `make bench-replay` showed why more partitions did not help: each one observed the same jobs, measured the same routes and checked the same
pairs of routes for races. Within a partition, each abandoned window cost an execution, and each round with a job's effect cost an observation of 24 windows under one lock.

## Changes, and what each gained

Each figure is from one run of a development build, on a machine with a load average of 60 to 190. **Only the counts mean anything.** The times on idle cores are in [where the time goes](where-time-goes.md).

| Change | Before | After |
|---|---|---|
| The partitions of a worker share jobs, routes' timings, backoffs and the counts of race checks | Each partition repeats them | Not measured alone. With the next change and the ordered timers, six partitions on idle cores made twice the first executions in 50 s, and **committed no more verdicts**. |
| One window without a request closes all abandoned ones | 170 executions of suspects for about 520 requests | Below the 19 largest causes |
| The pair of a second start becomes a spare pair | One more start for each partition | |
| A job's difference is checked only if the round has a difference, and once for each request and state | An observation and two executions in each round of a checkout | Not measured alone |
| [Quiet windows](#quiet-windows) | 6 steps for each side of a first execution, and 11 of a further round | 1.2 in a window that follows the captures, and 5.1 in a further round |
| A known job is observed for its period and one window, and only a new shape takes the lock | 439 of 1,721 verdicts after 200 s | All 1,762 after 203 s, all correct, at a CPU ratio of 40 |

Race checks are shared by their counts only. A finding is not, because the partition that made it may fail before its commit. An engine that ends early gives its checks back, so that they are due again.

## Quiet windows

Production's outbox nearly always has pending rows. So every poller that fired published other requests' events, on rows that the next reset discards. That work turned half of the short windows into
whole ones, and made the other side need an extension.

A window is quiet while its request has no late effect, no unused recording, no open write and no write to a polled table. It skips the pollers whose period is known to be a job's, and fires the others once, at its end.
On a serving pair a skipped poller runs after half a call window, so that the open windows still cover its effects. An overdue poller stays deferred for one period of the next execution, since its effects would
otherwise look like that request's.

| Option | Result |
|---|---|
| Skip every poller, also those without effects | Not built. gunicorn kills a worker whose heartbeat is late, as [DEFERRAL-1](bugs/deferral-1-heartbeat.md) then showed. |
| Do not advance the clock if only pollers are due | Not built. A spare pair's caches would outlive their state. |
| Fire all pollers once at the end | Not built. It keeps the outbox's work, which is most of the cost. |
| Skip the jobs' pollers | Chosen. A service that checks its poller's heartbeat was blamed, which needed [a further check](bugs/timers-4-skipped-heartbeat.md). |

## Wrong guesses

- The first measurement of quiet windows showed no gain at all. The cause was DEFERRAL-1, whose restarts marked the poller as never idle.
- I took the differing job effects for pollers that compete for rows. Nearly all were an order's random ID that the poller passes on, or a planted regression.
- I expected sharing to raise the rate. The commits were held by the first request of each route, for which all later readers wait, and that request waited for dozens of observations.

## What stands in the way

- **Spare pairs are not shared.** A pair belongs to its partition's thread, so each partition that confirms a difference starts five. In the last run above, starts and restarts took about 200 of 750 seconds of work.
- **The first minute is learning.** That run had 44 verdicts after 71 s, and then 9 to 20 a second.
- Race trials were 579 executions of a pair for 1,762 requests. Their number grows with the logarithm of the requests.
- One request in five was executed again for a shared row that came late.

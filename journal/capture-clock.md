# A clock that follows the captures

## Problem

Every request moved the monotonic clock by at least one `call_window` (`branch-engine.md`). An independent test showed the result: a cache with a lifetime
of 3 s, whose key lacked the customer, was always empty, and all 20 wrong responses matched. The same jumps expired connection pools, and fired every poller
up to three times for each write. A verdict that waited for its window also blocked its session, so a window could never stay open for long.

The figures are single runs of the dev profile, at a load average of about 100. Counts of steps and executions do not depend on that.

## How far the clock moves

| Option | Result |
|---|---|
| Jumps for every request | `delivery`: 11.6 timer steps for each side of a write. The cache case fails. |
| A separate execution without a request for each gap between two captures | Not measured. It doubles the resets of branches, and is used only for long pauses. |
| Let the gap pass before the next request, on that request's branch | Not built. A job's writes would change the state that the request sees. |
| **Let the gap to the next capture pass after the response** | Chosen. `delivery`: 1.1 steps for such a read, and 1.0 for such a write. On `checkout`, 97% of 10,140 executions were of this kind. The cache case passes. |

The next capture is known without waiting: the reader is one `call_window` ahead of what it admits.

## Late work on another request's branch

A late `UPDATE` that runs there may find no row, and then neither side has an effect.

| Option | Result |
|---|---|
| Finish the window of a request that inserted a row with a text key | The earlier special case. It missed a conditional update of a row with a serial key, and cost an exact window for each UUID. Deleted. |
| Finish the window if the request has armed a timer | Not built. An event loop has one timer for everything, and keep-alive timers are always armed. |
| **Take an unknown SQL statement after a timer as a sign of late work** | Chosen. The statements of pollers are known from the window after the start. Others are checked at their 1st, 16th, 256th execution and so on, and again after each one that a request explained. |

A write to a table that a poller reads keeps its jumps, so that the job runs on that request's row. So does every request of a route that has had late work.

## What failed on the way

- The window was planned before the request waited for its pair. The 100 waiting requests then kept their plans after the route's late work was found, and 2 of
  10 wrong writes matched. The plan is now made during the turn, and the turn lasts until an unknown effect is explained.
- Stopping the lagging side at its job's first effect was meant to bring the sides' jobs into phase. It cut a poller off between its call and its commit. Any effect
  after a timer now ends the gap, and the usual jumps follow.
- With up to 1,024 open windows from the start, and a job's statements as unknown effects, `delivery` had 449 exact windows in 1,460 executions. A suspicion costs one
  exact window for each open one, and an exact window closes all, so the limit now grows with the square root of the executions since the last suspicion. With
  this and the two changes above, it had 124 in 540, of which about 80 were the routes' first two. These were not measured separately.
- Three jumps reach 15 s, so both sides made a call of 8 s inside a window of 5 s, and 18 of 70 requests were `incomplete_recording`. Exact windows had hidden that
  while traffic was light. An unanswered call after a second jump is now compared between the sides if the control has one.

- A pause between two captures counted for at most one window. A correct cache of 4 s was then stale after a pause of 6 s, in 3 of 10 requests. My first guess, that
  rounds without any jump had left it on a spare pair, was wrong. The rest of a pause now passes in an execution without a request.

## Sessions continue while verdicts wait

A request is decided at once, and its session is released. Its task keeps a copy of the session's memory until the window has passed. A suspect executes on that
copy, and only a further effect gives it a new verdict, which adds that effect to the session. The alternative, holding the session, would stop every session that has two
requests within 5 s.

## Late writes in a session's patch

At first a revised verdict left nothing behind, so a column that only the candidate's late write sets was missing from its session (CLOCKED-5).

| Option | Result |
|---|---|
| Replace the first execution's writes with the revision's | Not built. The revision has other random values than the serving processes remember, and later differences build on the first ones. |
| Keep the session's next request from its serving pair until the revision ends | Not built. The revision can wait for an earlier request that needs the same pair. |
| **Add only the further effects, and let later requests wait for earlier suspects after their first execution** | Chosen. A request whose session has changed meanwhile is executed again. The differences join the attachment of the revised verdict. |

Reads after that verdict went from 0 of 10 matches to 10, those right after the write from 0 of 3 to 3, and those after a failover from 0 of 6 to 6. With Redis, 2 of 2 had been `state`.

The script for the second case showed another bug, which needs no revision. A request's net change of a row took effect with its first commit, so a session that polled for a late write saw the
candidate's column before the write, and 3 of 3 reads were mismatches. Each late transaction now has its own date. The net change is kept if the split would show a write as
missing that the candidate only makes at another time.

Not covered: a Redis key still has its late value from the response on, so a read in between is `state`. A read that production served after the write can also run before the timer on the
serving pair, and lacks the write unless the revision ends before its own verdict. Seven runs with a slow writer or a faster production showed that once.

## The end of a run

The timers that are pending after the last request were compared by shape, so a job that billed a hundred times the usage passed the gate if it first ran then (TIMELINE-10). The effects of each shape are now
paired by value. No request can be repeated to show their noise, so a difference starts two new pairs, whose controls show it. The serving control is no sample for that, since
what its requests left in memory would pass for noise. A side that merely has more effects of a shape is not blamed. A known job is exempt only if its last run already differed, because the sides' phases can cause that.

## Order

With 256 requests waiting for one lock, a session's next request went to the end of the queue, so the pair saw sessions in turn instead of in the order of the captures.
The pair now takes the oldest request, and waits for one that is about to arrive. The guess that this would fix REVIEW-13 was wrong: 48 of 50 reads stayed
`not_reproduced`. Overlapping requests commit in another order than they respond, and the search for a state fills the caches of spare pairs.

## What remains

On `delivery`, exact windows are 75% of the remaining steps, at 38 each, and observations of jobs 15%. Both are mostly fixed costs for each route and kind of job.

With release builds on 32 cores and 16 partitions, `checkout` went from 973 verdicts/s (963 to 977) at b91d56db to 1,425 (1,300 to 1,426) at 92a3bce2, and its CPU ratio
from 20.3 to 11.9. That includes the cheaper idle checks and noise measurement, whose own gains are in `execution-cost.md` and `noise-cost.md`. Only 11 cores were busy on average.
A verdict cost 3.1 ms in the worker and 2.8 ms in PostgreSQL, against a limit of 0.9 ms for two executions of production's SQL. Each partition had only 3,700 requests,
and pays by itself for its spare pairs and race checks: a run with 8 partitions and 19,416 requests had 1,151 race trials. I guessed that such fixed
costs dominate, but with twice the requests at 66db8a14 a verdict cost more: 3.4 ms in the worker and 3.4 ms in PostgreSQL. The cause is not measured.
The worker's profile is flat: idle checks 17%,
comparison of calls 8%, masking again to find cleared booleans 5%, `malloc` about 8%.

An independent test then found that a spare pair's execution could erase a wrong response of the serving pair, both when the request was mixed with another's late work
and when its verdict was revised. The serving pair's execution now stands if it has more differences, and so does a first verdict that blames the response. A suspect
that takes another path on a spare pair is executed after its session's earlier requests.

## The rules that were chosen

| Request | How its call window passes |
|---|---|
| One of a route's first two, or one that no other follows within `call_window` | It is **exact**: the worker visits every deadline in it. |
| One that may have late work: any on a route that has had some, a route's first eight writes, a write without a change log or to a table that a poller reads | The worker visits every deadline up to the latest effect that the route has had. It then **jumps** by a whole `call_window`, which fires all pending timers at once: three times for a write, and once for a read. |
| Any other | The clock advances only to the next capture's time, so caches and connections last as long as they did in production. |

A longer pause between two captures passes in jumps, of at most 720 windows, and what the sides do differently then fails the gate.

A verdict waits until later executions have advanced every chain of timers by `call_window`, and its session continues meanwhile. If a timer causes an effect or an SQL
statement of unknown origin, each request whose window is still open is executed again with an exact one, and the one that has it gets a new verdict. At most 16 windows
are open after that, and up to 1,024 later. After a run's last request, 24 more windows pass, and a kind of effect that only one side has there fails the gate.

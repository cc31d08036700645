# Real applications

## Problem

The branch engine had only run services that we wrote for it. The two-stage engine gave pretix 96 verdicts in 16 minutes, without its job queue,
and no correct version passed the gate. `make application-test` now runs Vendure and pretix, each with its queue worker.

## Declaring a worker

| Option | Assessment |
|---|---|
| A wrapper script that starts both processes | It works, but hides a worker's crash and cannot say when the worker is ready. |
| An `[egress.service]` | It needs a port, is the same for both sides, and is not compared. |
| **`[service.NAME.process.NAME]`** | Chosen. The processes share a sandbox, so the idle check and the virtual clock cover them with no new mechanism. |

Idleness alone does not show that Celery has started: it sleeps for a second in "mingle". That is why `readiness_output` exists. All processes restart
together, because the engine treats an executor's memory as one state.

## What the applications showed

Figures are from single runs of a development build, on four cores of a machine with a load average of 60 to 130. They show causes, not speed.

| Symptom | Cause | Change |
|---|---|---|
| Vendure: 49 of 258 verdicts in 240 s | Three queues are polled every 200 ms, which made 75 polls in each window. Random values were searched for as if they were state. | Jumps over idle timers, and one repetition before a search. See `branch-engine.md`. |
| Vendure: 5 of 258 inconclusive, all guests' second requests | A guest's first request commits three times, and only the last commit shares values with the response. The first two were paired with another guest's, 4 s later, and that became the session's earliest state. | The first view precedes the insert of any row that a ranked commit updates. A commit after the response does not bound the session. |
| pretix: up to 12 attempts for `mark_paid` | It commits four times, and the search went back one commit at a time. | After an unmatched write, the state at the request's start is next. The true commits are then found in one attempt. |
| pretix: up to 36 rounds for a request with jobs | kombu keeps messages in a hash under random names. Fields were paired in the order of those names. | They are paired by their values. |
| pretix: cache keys `missing` or `extra`, also on routes that never use them | A key expired after an execution's last read of the replication stream. With the clock set back, the next execution saw a deletion. We first suspected the versions of keys, because only the control had it; the control merely waited longer. | Expiries are discarded after the keys are loaded. |
| pretix: `unacked_mutex` on one side | Its period is longer than a call window and its extension, and the sides are not in phase. | A late store write that equals one of a job is the job's. |
| pretix: 4 of 155 `ambiguous_call` | The webhook of a check-in has more values of the payment's response than the payment's own webhook has. | A value of the call weighs four times as much as one of its request. |

## Whose job is it?

Vendure's queue is a table, so a state has the pending jobs of other requests, and the sandbox's worker runs them. The engine took an effect for a job's by its
shape. Once any state had shown a pending job, a wrong job would have been nobody's, and its request a match. Before that, a bystander would have been blamed.
We found this by reading the code. Without the change, `queued_job_belongs_to_its_request.py` gets 20 matches for 20 wrong jobs.

| Option | Assessment |
|---|---|
| Drain the queue before each request | It needs a call window for each execution, and changes the state that production's request saw. |
| Follow the job's row from its insert | It depends on each queue's schema. |
| **Execute the same state without the request, and count the differences** | Chosen. It costs one observation for each differing execution. A shape that no request has ever caused is checked only 32 times, and then at growing intervals. |

## Why Vendure did not finish

With the clock that follows the captures, Vendure had 125 verdicts after 15 minutes, and one session advanced every 33 s. We guessed that spare pairs were not leased
oldest first. That was true, but a log of every execution with its call stack showed another cause: 33 s was a restart of the pair that repeats sessions, and that session needed
one for each request.

The figures are single runs of the dev profile with one shard, on four cores of a machine with a load average of 100 to 150. Vendure had 441 requests, and pretix 368.

| Symptom | Cause | Change | Its gain |
|---|---|---|---|
| After a login, each execution on a spare pair was anonymous. | The session kept the control's cookie, whose token only the serving process had cached. Production's token is in the rows, but the cookie has it inside Base64 JSON. | A cookie whose payload differs from the control's only in stored strings stays production's. | Executions in repeated sessions fell from 49 for 76 requests to 51 for 441. No payment is inconclusive any more. |
| Verdicts waited for an early request. | Any waiter could get a released pair. | The earliest request gets it. | Not measured by itself. With the cookie, the run finished in 220 s. |
| One session restarted a pair for each request, about 100 s in all. | Its first order was executed with the keys of a concurrent order of the same product, and the serving process cached the wrong ID. | A transaction on the same three or more tables as one with a higher score supplies no keys. It still bounds the state. | That request has 2 rounds and no search, in place of 15 attempts. With the next change, 220 s became 145 s, and the CPU ratio fell from 21 to 12. |
| The same | Each later deviation was taken for a possible random value, although the spare pair had reproduced production. | No session is repeated then. | Not measured by itself: the previous change removed its trigger. |
| With regressions, 6 requests were blamed for another's pending job, and the run took 690 s. | A job counts as different if a second observation on a new process agrees. Once all confirmation pairs exist, that process restarts on the same state. Its worker did the job as it started, and a start's writes are part of every later state. So each further observation cost a restart, too. | If the second observation lacks the job, another process repeats it. | No false verdict, and 514 s. `pending_job_blames_bystander.py` fails without it. |
| pretix with Celery's heartbeats: 1 verdict in 400 s | The heartbeat was one Base64 text. | Base64 JSON inside a store write is compared by field. A task's random argument then also hides no wrong one. | 108 requests were decided in 240 s, about as many as without heartbeats. |
| pretix failed its own gate in both runs, for two or three cleared booleans of tables that the requests hardly use, and other ones each time. | A difference in two executions with the column set was blamed on the column. The order of Celery's unacknowledged tasks differs between the sides in about a third of some orders' executions, which is the likely source. | A field that also differs in one of 16 executions without the column does not count. | The next run had no such failure. |

pretix needed no change to finish without heartbeats: 532 s, with 367 of 368 verdicts correct.

We considered starting a write after a concurrent request's similar commit, instead of only ignoring its keys. If that commit were the request's own, its logic would be skipped on both sides.

These are the runs on the final code, with heartbeats. pretix's run with regressions preceded the change to the observation of jobs. Tests shared the cores for a part of each run.

| Run | Correct | False | Regressions found | Gate | Seconds | Verdicts/s | CPU ratio |
|---|---|---|---|---|---|---|---|
| Vendure against itself | 441 of 441 | 0 | | Passes | 177 | 2.5 | 12.5 |
| Vendure with regressions | 441 of 441 | 0 | 39 of 39 | Fails | 514 | 0.9 | 35 |
| pretix against itself | 365 of 368 | 0 | | Fails, for two `not_reproduced` | 698 | 0.5 | 34 |
| pretix with regressions | 367 of 368 | 0 | 110 of 110 | Fails | 451 | 0.8 | 24 |

## Open

- No run with 3,000 requests has been made since these changes, nor one with two shards, nor a `draft` run.
- A repeated session executes each earlier request on its first view, not on the one that its search accepted, and with an exact window. After a wrong first view, each attempt of a later
  request's search can then restart a pair. That stalled one run with regressions before the first view was corrected.
- A request can get the same spare pair for each round while another request holds the other. A value that each process draws once then looks constant, and pretix's `mark_paid` has up to 15 rounds
  instead of 2. Waiting for the other pair was not built, since a race check can hold that for minutes.
- A sandbox that is busy for a second gets a forced step, and all of the request's writes then count as effects after a timer. On a loaded machine that causes suspicions and observations of jobs.
  Vendure had 8 suspicions in 441 requests, which cost 69 exact windows.
- `celery-task-meta-UUID` is one term if it looks random, and otherwise five. We think that this is why its key differs in a few percent of the rounds. It has cost further rounds, and no verdict.
- A heartbeat, or the renewal of `_kombu.binding_deadlines`, can still land in a request on one side, or with another load average. That made 3 of 736 verdicts `not_reproduced`, and fails the gate.
- One of the payments of pretix is `ambiguous_call`, because the webhook of its check-in was taken for its own.
- A GraphQL query gets a write's window, and a search for the write that it may have made.
- `rule_out_stale_session` has no test. It ran twice on Vendure, and restored an exact execution both times.
- pretix stores a webhook's duration, which is 0 in virtual time. It has differed between the sides in some rounds, and was once taken for a reused random value. The cause is unknown.

## The first runs of the test

These are single runs of a development build with `--set cluster.shard_count=1`, on four or five cores of a busy machine.

| Run | Requests | Verdicts | Correct | False | Gate | Verdicts/s | CPU ratio |
|---|---|---|---|---|---|---|---|
| Vendure against itself | 3,267 | 3,267 | 97.7% | 0 | Passes | 2.6 | 18 |
| Vendure with regressions, stopped after 14 minutes | 258 | 134 | 134 | 0 | | 0.2 | 126 |
| pretix with regressions, stopped after 16 minutes | 368 | 127 | 127 | 0 | | 0.1 | 80 |

Of Vendure's 75 misses, 74 are payments that are inconclusive (`state`), in sessions that begin with a login. The stopped runs have mismatches for all four of pretix's
regressions and for two of Vendure's. No run of pretix against itself has finished.

At 92a3bce, with default settings on four shared cores, Vendure against itself had 125 correct verdicts and no other after 15 minutes, although 1,591 requests had been executed.

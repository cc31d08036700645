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

## Open

- Celery's heartbeat is base64 text with a counter and the host's load average. Its noise is learned from one pair of samples, so later heartbeats differ and count
  as a request's effect: 1 verdict in 400 s. The test runs Celery without heartbeats. Decoding base64 JSON would give each value a field of its own.
- A GraphQL query gets a write's window.
- A spare pair can have an outdated copy of Vendure's session cache. For 8 of 2,100 requests, its repetition replaced a first execution that had reproduced production, and 20 to 70 attempts followed.
  Such a replacement now repeats the session if it differs from production. That has not run on Vendure.
- Verdicts are committed in order, but requests do not get their executions in that order. With 2,100 requests executed, 141 had a verdict.
- 74 of Vendure's 3,267 requests are inconclusive payments, all in sessions that begin with a login. We first guessed a lost update of a hot stock row, but guests and
  older sessions never have it. On spare pairs, these sessions' requests create an anonymous session. So they probably keep the control's own cookie, whose token only
  the serving pair's cache knows, although production's token is in the rows. It is inside base64 JSON. No fix has confirmed this.
- pretix stores a webhook's duration, which is 0 in virtual time. It has differed between the sides in some rounds, and was once taken for a reused random value. The cause is unknown.
- With regressions, neither application finished 400 requests in 14 minutes on two cores. `docs/application-test.md` has the figures.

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

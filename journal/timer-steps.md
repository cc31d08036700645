# Which timers a window fires

## The problem

A window had two ways to pass `call_window`. An **exact** one stopped at every deadline. On `delivery`, which has two gunicorn workers with a 200 ms poller each, that took 69 steps
for a pair, and each poll costs about as much as a request. The other way made up to three **jumps** of a whole window, which was cheap and wrong: a jump fires a sleep together
with its timeout ([PROTOCOL-14](bugs/protocol-14-jump-expires-timeout.md)). So the exact way had to become cheap enough to replace the other.

## The decision

The tracer sees every timed wait, so it says which ones **recur**: the thread's last expired wait was at the same call site. It publishes those in the page that it shares with the worker,
with their period and the last time that the thread may have been given a timer. The worker can keep any of them from firing (`timer_steps.rs`).

| Rule | Reason |
|---|---|
| A thread is a poller only if it has repeated one wait for a whole `call_window` | An event loop shows only its earliest timer, so one that a request has woken may hide that request's. The age also covers the open windows of earlier requests. |
| An event does not count against a loop that then waits for its whole period again | A loop with a queue of timers waits for the remaining time. gunicorn's always waits 1 s. |
| A poller is deferred only after one wake-up without an effect, since the response or the last effect | It may poll memory, or rows that the branch had from the start. |
| Deferred timers fire 1 ms before any timer that does not recur, and again after it | That may be the timeout of a wait for the poller, or work that feeds it. |
| They also fire at the window's end, and once in each `call_window` of a long one | The thread may hide a job, or be [a heartbeat](bugs/deferral-1-heartbeat.md). |
| A poller that has an effect without a visible cause is never deferred again in that run, by its period | It counts its wake-ups or reads the clock. A route's first two requests defer nothing, so that they find such threads. |
| A busy poller's last wake-up moves to the window's end | That keeps the sides' jobs in phase. |
| After 32 steps, a window that need not be exact jumps by an eighth of its elapsed time, over recurring timers only | An event loop with a 1 ms ticker then needs under 100 steps. |
| After 1,024 steps, any window jumps over any timer | A chain of new threads never recurs. |

## Measurements

Steps for one execution of a pair on `delivery`, the request's own included, from the counters of `make bench-replay`. Each column is one run of a development build with one partition.
The first is from an instrumented build of the previous release, with other traffic. The load average was 95 to 200 on 32 cores, so no time from these runs means anything, and **the CPU
time of a step was not measured again**.

| | Before | Deferral | And loops with a fixed timeout |
|---|---|---|---|
| First execution, exact | 69 | | |
| First execution, with jumps | 7 | | |
| First execution, of any kind | 10 | 21 | 31 |
| Further round | 3 | 35 | 17 |
| Suspect, exact | 55 | 18 | Not reached |
| Race trial, of one side | 8 | 18 | 10 |
| Job observation | 41, with its checks | 57 | 49 to 71 |

The two later runs ended after 201 and 85 first executions, so most of those were a route's first two, which defer nothing. The last column also doubles the intervals of a long window, which grew by half before.

So an exact window that defers takes a third of its steps, and **a window that used to jump takes five times as many**. By the rules, a poller runs twice in a whole window without effects, against one
to three times with jumps and 25 times in an exact one. The other steps wake loops that make no query. The aim of one or two steps for each window is missed: it needs a poller to be deferred without its first wake-up, as [quiet windows](learning-once.md#quiet-windows) do.

## What failed, and what was rejected

- **Deferring only the threads that no request has woken** left five steps for each gunicorn worker, since every connection wakes them all. Recognizing a fixed timeout halved the steps.
- **Jumps had kept the sides' jobs in phase**, by firing all timers at one instant. Without them, a job that writes the current time to Redis differed by 17 ms between the sides
  (`stores/redis_idle_cleanup_fails_own_version.py`). Moving the last wake-up to the end restores that.
- **Deferring a poller from the response on**, because it was idle in an earlier window. A reset branch often has other requests' pending rows. Their effects would come at the window's end, and look like a hidden timer's.
- **Letting deferred timers fire with every other step.** That needs no support in the tracer, but by count it runs each poller six times in a window instead of twice.
- **A cheaper idle check.** A profile of `checkout` has it at 22% of the partitions' threads. A consistent snapshot needs each thread's state and then its counters, so two reads for each thread are the limit, and
  it makes two to four. It was left unchanged.

## Limits

- A window that has jumped can still blame or clear. Two timers of one event loop that are less than an eighth of their delay apart can fire together there.
- A deferred poller that finds work only at the window's end, and sleeps before its first effect, has that effect in a later window.
- A first mismatch is not always repeated on a clock that only moves forward, or on one that runs. That would cost a restart for each kind, and a running clock hides wrong times. Only a
  [server error](bugs/protocol-7-snowflake-ids.md) and [several rows of one table](bugs/sql-7-ties-on-frozen-clock.md) get such a check.

# The branch engine

## Problem

The two-stage replay judged most requests on a snapshot's rows, guessed the owners of late effects, and chose among three incomplete
executions. `replay-designs.md` has the options for replacing it. This file records the decisions that came up once the chosen parts ran together.

The figures are single runs of the dev profile on a machine with a load average of 20 to 110, so only large differences mean anything.
`delivery` is `make bench-replay` with about 420 requests. Its service has three processes, each with a poller every 200 ms.

## How a call window passes

| Option | Result |
|---|---|
| Visit every deadline for 5 s after each request | Exact, and the first design. `delivery` needed 75 polls for each side and execution, about 400 ms, and committed 1 verdict of 630 in 240 s. Vendure's queue worker needed 0.39 CPU-seconds for each side. |
| Advance only to the next capture's time | Not built. A late write would run on a later request's branch. There its own row has production's random key, so a wrong `UPDATE` changes nothing on either side and matches. The sides' pollers would also see different states. |
| Fire lazily the timers that were pending before the request | Not built. An event loop has one timer for everything, which each request sets again. |
| One long jump to align the sides' jobs | Not built. Fixed-rate schedulers catch up on every missed tick, and supervisors kill their workers. |
| **Jumps, and a verdict that waits** | Chosen. |

A jump advances by `call_window` and fires everything at once, so it finishes one link of every chain of timers. A write gets three jumps on its own
branch, and a read one. Each jump advances every chain by at least the earliest pending deadline, and the sum of those is a bound that needs no
knowledge of the runtime. A verdict waits until later executions have brought that sum to `call_window`. If no request waits for the pair, the window
is exact, so light traffic pays the full price and a backlog shares it.

If the sides differ after a timer while windows are open, their requests are executed again alone. Without that, a chain of four sleeps in the candidate
would have matched, and blamed a later request.

A route's first two requests have exact windows, and later ones visit every deadline until the latest effect that those had.

That left a service's monotonic clock far ahead of the captures. `capture-clock.md` has what replaced it for most requests.

## Jobs

The first guess was that equal windows give equal jobs. Three things broke that.

- The sides start at different moments, so a job fires before the end of one side's window and after the other's. The side that lacks an effect now
  gets one more jump on the same branch.
- Three pollers that compete with `SKIP LOCKED` retry a refused call a different number of times. That left 4 of 423 requests `not_reproduced`. A
  difference in a job's effects now counts only if two more executions have it.
- A job with a random key differed in every window. Jobs are therefore observed without a request, on two processes of the control, which shows
  their noise. The old engine recognized a job by the shape of its writes alone, which hid a request's write of the same shape. Here an unequal effect
  of a job's shape stays in the request's evidence unless the job also differs without the request, and then the gate fails for it.

A service is not done starting when it is ready: gunicorn forks its further workers later, and their connections were blamed on the first request.
One exact window now follows each start.

## Confirmation without restarts

A first mismatch needs five processes of each side, since a process can make a choice once, such as its hash seed.

| Option | Result |
|---|---|
| Restart two spare pairs, and share each restart among the waiting routes | 48 restarts in 150 s for 36 verdicts. Routes reach their first mismatch one after another, so little was shared. |
| Keep five pairs that only confirm | Each route's first confirmation needs no restart. A GraphQL service has one route, and gained nothing: 10 restarts of 13 s for one request. |
| **The same, and accept a process that has served other requests while the control does what is expected** | Chosen. One round still has a process that has not served the route. Once the control varies, only new processes follow, because a cache would otherwise be learned as noise. |

A wrong guess on the way: a round on a used process in which the control differed simply did not count. A random banner was then never learned as noise,
and six correct requests became mismatches once a real regression was known in that field.

## Smaller decisions

- **One serving pair by default.** With two, a service whose memory is shared by its sessions sees half of them in each process, which production may not.
- **Random values are learned before the search.** Vendure's order codes made the search try up to 20 states, none of which could reproduce them.
- **Noise rounds run the clock.** In virtual time a reported duration is 0 in every execution, so it was never noise and never production's.
- **An exit is not idle.** The kernel tears a namespace down for tens of milliseconds with every thread asleep, so 11 of 12 crashes after the response
  were missed. A process tree without its command is now busy until the worker has seen the exit.

## What an independent test found

- Three jumps were assumed to cover any late write. Five sleeps of 100 ms before an update of a row with a UUID key matched 10 of 10 times, because a
  later branch has that row under production's key. A request that inserts a row with a text key now finishes its window on its own branch.
- A job's difference that no spare pair repeated was taken for chance. A job that flushes a sum from memory has nothing to flush there, so a wrong sum passed
  the gate. Three differences in a row in a job's values now fail it.
- A job every five minutes was never observed without a request. A late effect that both sides have, and that a repetition lacks, is now a job's.
- Any differing value was excused in the state just before a commit, so another writer's `cancelled` confirmed the control's `confirmed`. Two different
  words in a kept column now refute the state.
- Still open: the jumps hide a cache with a short lifetime, and a late write needs no counterpart in production. The first needs a clock that follows the
  captures, and with it sessions that continue while their verdicts wait.

## The order of the search for a state

If the first attempt fails, the worker tries these in order:

1. The state at the request's start, if production lacks one of the control's writes, and the state before the transaction that resembles the control's.
2. The states around the updates that wrote the differing values. For a read, that can be up to 15 s earlier, since production may have used a cache or a replica.
3. The other states in flight in which a row or a table that the control read differs, and the times of the request's start and end.
4. A split view, in which another writer commits between two of the request's first 13 statements.

A search has at most 32 attempts, and stops after 4 on a route where longer searches have recently found nothing. Without a change log there is no search:
each request runs on the snapshot and its session's own writes. A request that a branch cannot serve, such as one with DDL, gets a [private database](../docs/database.md#private-databases).

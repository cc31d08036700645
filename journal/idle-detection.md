# Detecting that a sandbox is idle

## The problem

A request that runs alone owns every effect until its background work has ended. A fixed wait is either slow or
wrong. A false idle is one that is reported before the work's last write.

## Options

| Option | False idles |
|---|---|
| The cgroup's `cpu.stat` is unchanged for 200 µs (C prototype) | 477 of 15,000 |
| One pass over the threads' states | 79 of 1,500, between 2 of 300 in Python and 40 of 300 in Java |
| **States between two equal readings of every `schedstat`** | Chosen: 0 of 150,000, a third of them with five sandboxes on two busy cores |

The launcher passes the worker the `/proc` of the tree's outer PID namespace, which lists exactly the tree, with or without
a tracer. The link count of a `task` directory shows new threads without listing it.

A second snapshot catches a thread that is marked as asleep while it still runs. Limiting it to the threads that
have run since the last idle moment took a check from 170 to 88 µs in Python, and from 780 to 480 µs in Java. A thread that is
preempted at exactly that point would still be missed. A reading of each such thread's `syscall` file has since replaced the second
snapshot, and closes that gap: see [CI-2](bugs/ci-2-running-thread-marked-asleep.md) and [CI-3](bugs/ci-3-false-idle-at-safepoint.md).

## Work that no thread's state showed

| Case | Evidence | Fix |
|---|---|---|
| Nagle's algorithm waits for a delayed acknowledgement | 199 of 200 responses of 16 writes were held | `quickack` on every local route. It raised a loopback round trip from 11.5 to 18.8 µs. The kernel's own route to `::1` cannot be replaced, and is deleted. |
| A backend waits for the FUSE overlay, in state `S`, while a thread of the worker serves it | A loop of `TRUNCATE` was reported idle | The overlay answers one `FUSE_INTERRUPT` with `ENOSYS` at the start. The kernel then waits in state `D`. |
| A call waits for the worker | By reasoning | Unread events, unanswered calls and unsent answers count as busy. |

Two other fixes for FUSE were not built. `wchan` reads 0 for a sleeping thread that is still on a run queue, which is
common under load. The server's threads belong to `fuser`, which does not name their IDs.

## A race that only Java showed

With the backlog checked before and after the snapshots, Java had 28 false idles in 5,000 jobs, and the other runtimes had none.
The first guess was a timed sleep at a safepoint, but `wchan` showed no such thread. The second was BBR's pacing timer, but
Reno still gave 36 in 15,000, and with `quickack` neither algorithm held any data. The job always ended about 1 ms after the
check, however long the check took, so it was waiting for the worker.

A check yields after every 128 threads. With between 50 and 60 threads, the second yield came after the interceptor's
last reading. A call that arrived just after the first look at the backlog was answered during that yield, so the second
look found nothing either. The backlog is now checked after the counters are first read.

## The check as built

A sandbox is idle when every thread of its processes, the interceptor and the tracers is asleep at one moment, no
call waits for the worker, and no virtual timer is due. The processes of a shared PostgreSQL that serve the sandbox count
too. The worker reads the threads' states between two readings of their scheduler counters, which must be equal.
TCP acknowledgements are never delayed in a sandbox, so no data is held while everything sleeps. A service with a
thread that spins is never idle.

Runtimes wait for their own threads in relative sleeps of up to 10 ms: the JVM at a safepoint, and Go in its monitor thread.
With virtual timers, such a sleep is a deadline like any other. With real timers it counts as busy, unless the thread
is found in 50 of them in a row, which makes it a poller. **A thread that waits for any other real timer is asleep**, so idleness says nothing about the work behind it.

## A time slice that changes no counter

One CI run reported a false idle in a loop of `fork` and `wait`. The proof of a snapshot assumed that a thread which is on a CPU at the first
reading of `schedstat` has more run time at the second. With `CONFIG_PARAVIRT_TIME_ACCOUNTING`, the kernel subtracts stolen time, and the
difference can be 0. A loop of `usleep(20)` on a virtual machine with 14% steal had 3 whole time slices of 668,640 that added nothing. Such a
thread can wake one whose state was already read, and fall asleep unseen.

| Option | Result |
|---|---|
| The count of voluntary switches in `status` | Not built. That file is far longer, and the count rises only after the thread has left its run queue. |
| A second pass over all states | Not built. It reads the inactive threads again, which cannot be on a CPU. |
| **A thread whose counters changed must be found blocked before the snapshot starts** | Chosen. It then needs a new time slice to run, and those are counted exactly. It costs one reading for each thread that has run. |

The cause of the CI failure is inferred: the unfixed build passed that test 240 times. A unit test with a simulated `/proc` fails without the fix.

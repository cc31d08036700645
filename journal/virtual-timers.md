# Virtual timers

## Problem

A service may call a provider or write a row seconds after its response. The idle check cannot see such work: it missed 100 of 100
jobs behind a 20 ms timer. So a request that ran alone waited `call_window`, 5 s, in real time, and most requests could not run alone.

## Mechanism

The figures in this section and the next are from `experiments/virtual-timers`, on one shared core at a load average of 35 to 115.
Only the first option was built beyond a microbenchmark.

| Option | µs to learn a deadline | µs to wake | Outcome |
|---|---|---|---|
| **`SECCOMP_RET_TRACE` and `PTRACE_INTERRUPT`** | 29 | 20 | Chosen. It extends the wall clock's tracer. |
| Seccomp user notification | 8 | 20 | It cannot change arguments, so real timeouts still fire. |
| Reading `/proc/TID/syscall` before a step | 2.6 per thread | 20 | The same, and the start of a relative wait is unknown. |
| A `SIGSYS` shim in the process | 3.4 | 10 | It must virtualize signal masks, handlers and stacks, to save under 0.1 ms per request. |

## Finding a late effect's owner

| Option | Result |
|---|---|
| Step through 5 s after the request | 12,840 of 12,840 owners were correct. It takes 0.07 to 28 ms, and 5 to 46 ms with housekeeping timers. |
| Step only to the next capture's time | It adds 0.04 to 0.36 ms. All 6,594 late effects were recognized as timer effects, without an owner. |
| Fire timers up to 25% late, in batches | It needs a quarter of the wake-ups, but 15 of 1,000 owners were wrong. |
| Start requests 5 ms apart, and infer the owner from the time | 99.5% were correct for round delays, and 5%, which is chance, for arbitrary ones. |
| Rewind the monotonic clock after the window | Node.js missed 55 effects, and every Tokio call timed out. |

## Decisions in the product

- **A short sleep is an ordinary deadline.** The prototype ended relative sleeps of up to 10 ms at idleness without advancing time,
  and needed a rule for pollers. That reorders timers. Now the caller must step a little after each response, because Go's monitor and
  the JVM's safepoints can hold work behind such a sleep.
- **A step has no round trip.** Each tracer publishes its earliest deadline in a shared page, and removes a due one only after it has
  woken the thread. The idle check treats a due deadline as busy. The worker wakes a tracer with `SIGCHLD`, for which that waits anyway.
- **The interceptor is traced like a service,** so none of its timers had to change. Its heartbeat is a reply, and needs no timer.
- **An interrupted wait resumes through `restart_syscall`.** Under a tracer, ignored signals interrupt waits, and the prototype began the
  timeout again. Equal registers cannot tell a restart from the program's own retry after `EINTR`.
- **The tracer keeps no timerfd open.** The prototype did, which would leave a closed timer in its epoll set.
- **The clock page has a sequence lock.** Otherwise a reader could see a later time than the one at which the clock then freezes.
- **Socket timeouts stay real.** Virtual ones would need a stop at every read and write.

## False idles that the tests found

| Cause | Fix |
|---|---|
| A child had exited, and its parent slept until the tracer reaped it. The check had always omitted the tracer, on the wrong assumption that it works only for a stopped thread. | The tracer is part of the snapshot. |
| The service blocked on a full output pipe, which the worker's thread had yet to read. Yielding after each edge-triggered event was not enough. | Unread output is busy. |
| `nanosleep` with a zero timeout was left to the kernel, on the wrong guess that it returns at once. It blocks for the timer slack, and the test advanced time by a day. | It is a virtual timer that is already due. |

After these fixes, 200 jobs behind one to four chained sleeps ended within 50 virtual milliseconds of their expected time in each of Python's
threads, asyncio, Node.js, Java, Go, Rust's threads and Tokio, at a load average of about 100.

## Cost of the idle check

| Reading, from an open descriptor | µs | Use |
|---|---|---|
| `stat` | 3.9 | Now only for a thread that has run since the last idleness. |
| `wchan` | 1.2 | For the other threads, from Linux 5.16. |
| `syscall` | 1.4 | Not in place of `stat`: it probably shows a thread that is being woken as blocked. |
| `schedstat` | 0.6 | Twice for each thread. |
| A process's CPU clock | 0.2 | Not used. It saved the prototype 20% to 30%, but needs host PIDs, and steal-time accounting may hide a short run. |

The two doubts in that table were not tested. The list of threads is read again only if one has run. On the caller's thread, a check takes
34 to 97 µs in the language tests, against 180 to 420 µs through a blocking thread.

A waiter polls with a timerfd, after 50 µs and then after a quarter of the time that it has waited. Two ways to wait less were tried with
the `timers` benchmark, in three alternating runs of 0.5 s at a load average of 35 to 116. The table has steps per second.

| Waiting | 1 sandbox, 1 core | 16 sandboxes, 1 core | 1 sandbox, 3 cores | 16 sandboxes, 3 cores |
|---|---|---|---|---|
| **Polling** | 2,404 to 6,088 | 3,280 to 6,288 | 1,934 to 2,410 | 6,836 to 10,044 |
| `sched_yield` before each check | 4,306 to 7,182 | 4,332 to 5,376 | 1,670 to 6,282 | 5,632 to 7,454 |
| Polling from 200 µs, and the tracer fires the timerfd at each timed wait | 3,806 to 12,024 | 3,826 to 4,480 | 1,202 to 1,878 | 5,216 to 7,346 |
| Both | 5,656 to 10,800 | 4,284 to 5,274 | 1,836 to 2,840 | 5,182 to 8,476 |

Either may help one sandbox on the worker's own core, but the ranges overlap, and the tracer does not see a wait without a timeout. Neither
was kept. With 16 sandboxes, 73% of the worker's samples were reads of `/proc`, so the next gain must come from reading fewer threads. One sandbox
mostly stepped faster on one core than on three, which suggests keeping an executor on its worker thread's core.

# Logging that cannot fail a node

## Problem

A write to standard error that failed (EPIPE, ENOSPC) panicked. `tracing-subscriber` reports its own write errors
with `eprintln!`, which panics when the same write fails again. Envoy with the module exited at start, `gateway`
exited with 101, and the tee's thread died and never reconnected. On a full data disk, where `up` keeps the log
files, the panic ended a task of a replica. Nothing joined those tasks, so the node kept answering without the
replica, and the log stayed without a leader in 3 of 7 trials. A full pipe blocked whichever thread logged, which
includes the proxy's event loops.

## Options

| Option | Result |
|---|---|
| `log_internal_errors(false)` alone | Ends the panic. A full pipe still blocks an event loop. |
| `O_NONBLOCK` on standard error | The flag belongs to the open file, which Envoy and the parent process share. |
| `tracing-appender`'s lossy writer | Not tried. It flushes only when its guard is dropped, which neither `abort` nor a loaded module can do, and it covers neither messages nor panics. |
| A bounded queue and one thread for each stream | Chosen. |

## Decisions

- Short commands write directly and ignore errors: they keep the order of their two streams, and the sandbox's
  helpers need a single thread to enter a user namespace.
- The writing thread blocks all signals, so that SIGPIPE, SIGXFSZ and SIGTTOU do not depend on the host's handlers.
- Exit and `abort_process` wait up to 1 s for the queue. The panic hook does not wait: it may run on the user path.
- Clippy's `print_stdout` and `print_stderr` are errors outside tests, benchmarks and the example.
- Each task of a replica aborts the node when it panics. Aborting on every panic was rejected, because one request
  that panics a handler would then stop all three replicas.
- An occupied `metrics_listen` address and a log file that `up` could not open also ended a process. Neither does now.

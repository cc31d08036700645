# Without permission to trace, a sandbox was idle during short sleeps

- **Found by:** a review of the code and documents (a model).
- **How it showed:** A worker without `CAP_SYS_PTRACE` saw an idle sandbox while a thread was between sleeps of 1 ms, as
  a JVM is at a safepoint.
- **Cause:** If `/proc/PID/task/TID/syscall` could not be read, the check relied on the thread's state alone.
- **Fix:** Such a thread is busy until its scheduler counters have been unchanged for 25 ms, which outlasts a short
  sleep and a scheduler tick. The worker logs a warning once.
- **Cost:** Without the permission, each wait takes at least 25 ms, and the full second if the service has a poller.
- **Test:** `short_sleeps_keep_the_sandbox_busy_without_permission_to_trace` in
  `crates/shadowtee/tests/sandbox/idle.rs`.

# CI-3 (M4, T1): a JVM at a safepoint was taken for idle

**Found by** CI: 1 false idle in 300 jobs of `java_follows_the_clock_and_is_busy_until_its_job_ends`. A lane can then miss a late effect.

**How it showed.** 18,000 jobs at a load average of about 100 had none. With three safepoints forced in each job, 1 of about 5,000 did.
The check logged each active thread's system call: the job's thread waited on the safepoint's futex, and `VM Thread` was in
`clock_nanosleep`. CI's own failure left no such record, so that it had the same cause is an inference.

**Cause.** The VM thread polls until all other threads have stopped, and sleeps for up to 1 ms in between. If the last one stops during
that sleep, every thread is asleep with work pending. Go's monitor thread waits likewise before it takes a blocked thread's goroutines.

**Fix.** The check reads `/proc/PID/task/TID/syscall` of each thread that has run since the last idle moment. A relative sleep of up to
10 ms is busy. A thread that is found in 50 of them in a row is a poller and counts as asleep, or its service would never be idle.
The kernel answers that read only once the thread has left its CPU and run queue. That also fixes [CI-2](ci-2-running-thread-marked-asleep.md), and
replaces the second snapshot.

**Not chosen.** A second check after a fixed delay fails when the timer itself is late. BBR's pacing held no data in 400 sends of up to 400 KB.

**Cost.** One more file for each active thread, and up to 0.5 s once for each poller. It needs permission to trace the service.

**Test.** `idle::a_short_sleep_keeps_the_sandbox_busy_unless_the_thread_is_a_poller`.

# CI-2 (M4): a thread in `wait4` was taken for asleep while it ran

**Found by** an independent tester (a model): `a_call_keeps_the_sandbox_busy_until_it_is_answered` saw an idle sandbox just after
a spawn, in 2 of 24 runs of its test binary.

**How it showed.** Checks without a pause between them found false idles in 5 of 98 starts of a process, and in 54 of 2,420 rounds
of a shell that runs `curl` in a loop. In the first, the only thread was bubblewrap's, before its fork. In the second, it was the
shell, in or just after `wait4`.

**Cause.** The kernel sets state `S` at the start of `wait4`, even with `WNOHANG`, and then takes the global task list's lock and reaps.
While other processes fork, that can outlast both snapshots. The scheduler's counters do not change either, because they advance only
at a tick or a switch. bubblewrap calls `waitpid` as it starts; that its thread was in that call is an inference.

**Fix.** The check reads `/proc/PID/task/TID/syscall` of each thread that has run since the last idle moment, which the kernel answers
only once the thread has left its CPU and run queue. The same loops then had 0 false idles in 106 starts and 0 in 3,858 rounds.
It needs permission to trace the process. Without it, the race remains.

**Wrong guesses.** A timer in `curl` (none in 450 traced runs), and a pipe that another test's child holds.

**Test.** `idle::a_process_that_reaps_a_child_keeps_the_sandbox_busy`. With the old check, the same loop failed in 2 of 2 runs of 5 s.

# LEAK-20: the memory limit missed a process whose main thread had exited

**Found by** an independent tester (a model).

**How it showed.** Without a delegated cgroup, a service with `memory_bytes = "128 MiB"` ended `main` with `pthread_exit`.
Another thread then held 640 MiB, and was not killed.

**Cause.** The launcher adds up the sizes in each `/proc/PID/status`. A main thread that has exited has no memory, so that
file lacks the sizes, and the process counted as 0 bytes.

**Fix.** If the process's own files lack them, the launcher reads those of the first thread that has them. That costs nothing for other processes.

**Tests.** `limits::memory_counts_after_the_main_thread_has_exited`, and `tests/cases/masking/memory_limit_ignored_after_main_thread_exits.py`.

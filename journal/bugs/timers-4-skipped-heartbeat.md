# A skipped poller failed a correct candidate's liveness check (TIMERS-4)

**Found by** a tester (a model) of the engine's changes, before any release had it.

**Symptom.** A candidate answers 503 if its worker thread has not polled for 2 s. It did so in the shadow, and failed the gate.

**Cause.** [Quiet windows](../learning-once.md#quiet-windows) skip the pollers of jobs, so requests ran while that timer was overdue.

**Fix.** The first deviation of each kind in such an execution is repeated on one spare pair, with the poller on time. If it goes and comes back three times in turn, the punctual
execution replaces it, and no poller is skipped again in that run. Otherwise the kind is not checked again, which costs two to four executions for each kind.

**Rejected.** A shorter limit for the delay only moves the threshold. Skipping only pollers with statements passes this script, and fails the same service with a queue in its database.

**Limit.** A difference that occurs at random in half of all executions passes the three turns once in 64 times. It is then lost for the requests that had already run with an overdue poller, and not for later ones.

**Test.** `timers/skipped_poller_fails_liveness_check.py`.

# `run stop --wait` gave up on a failure that was over (WAIT-1)

**Found by** a model that audited the tests.

**Symptom.** It exited with an error if a partition had failed three times and had not reported its next start. A test waited for that report to avoid it.

**Cause.** It took the controller's last failure for a current one.

**Fix.** It gives up only on an attempt that fails after the command began.

**Test.** `a_run_continues_after_a_generation_is_lost_on_the_snapshot_node_and_in_the_log`, without that wait. It shows the bug only if a verdict precedes the next heartbeat.

**Cost.** On a run that keeps failing, the error comes with the next attempt, up to a minute later.

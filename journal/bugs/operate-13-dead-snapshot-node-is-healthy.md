# A dead snapshot node was healthy after a controller restart (OPERATE-13)

**Found by** an independent tester (a model).

**Symptom.** During a live run that followed production, `status` named the killed snapshot node only until the controller restarted. Then `/healthz` was 200.

**Cause.** Heartbeats are only in the leader's memory. The check for a run that needs the node read a section that is never sent to the controller.

**Fix.** The controllers replicate whether a snapshot node was started and not stopped. While a run with a database is running, a new leader that
has not heard from it for 6 s reports it. The other check reads the controller's own configuration.

**Test.** `a_new_leader_misses_a_snapshot_node_that_was_not_stopped`.

# After an edit of the policy, `up` exited with advice that could not be followed (OPERATE-17)

**Found by** an independent tester (a model).

**Symptom.** With a live run, `up` exited and said to use `run stop`, which needs the nodes that it had just stopped.

**Cause.** `up` treated the controller's refusal of the new policy as a failure to start.

**Fix.** As after a refused `apply`, the nodes keep running with the previous policy, and `up` prints that as a problem with the steps to take.

**Rejected.** Stopping the run: it cannot be resumed, and the edit may be a mistake.

**Test.** `up_keeps_its_nodes_running_when_a_live_run_needs_the_previous_policy`.

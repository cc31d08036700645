# The kill switch did not reach the tees of a busy host

- **Found by:** an independent tester (a model).
- **Symptom:** With two busy processes on the agent's core, requests were still copied 30 s after `apply --disable`.
- **Cause:** Only the masking thread, which has `SCHED_IDLE`, passed settings to the tees.
- **Fix:** The control thread, which has the normal priority, configures the tees. The masking thread passes it a handle
  for each new one. Copying then stopped after 0.4 s in the tester's script, in one run.
- **Cost:** None.
- **Test:** `control::tests::configures_the_tees_without_the_main_thread` in the agent.

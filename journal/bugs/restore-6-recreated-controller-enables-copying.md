# A recreated controller's first `apply` undid the kill switch (RESTORE-6)

- **Found by:** an independent reviewer (a model).
- **Symptom:** 50 of 50 requests were copied, although the agent reported its kill switch.
- **Cause:** The fix of [MAINT-3](maint-3-restored-controller-enables-copying.md) took any later settings version for an `--enable`, and a new controller
  continues from the log's version.
- **Fix:** The controller compares with the version of its last `--enable`.
- **Cost:** One optional field in the controller's state. That `apply` still prints that it copies, until the agent's next heartbeat.
- **Test:** `only_enabling_supersedes_an_agents_kill_switch`, `operations/recreated_controller_undoes_kill_switch.py`.

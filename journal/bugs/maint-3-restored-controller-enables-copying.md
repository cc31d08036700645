# A restored controller undid the kill switch (MAINT-3)

- **Found by:** an independent tester (a model).
- **Symptom:** After `apply --disable` and the restore of an earlier backup of the controller, 50 of 50 requests were copied.
- **Cause:** The controller sent its settings to every agent that had another version, also a later one.
- **Fix:** An agent caches and reports the version that turned its kill switch on. A controller that has not passed that version turns the
  switch on before it answers. Shard 0 keeps that version too, for when no agent has it.
- **Rejected:** The log alone, which may be down or restored too. Disabling copying after every reboot of a controller, which stops capturing
  without a reason.
- **Not covered:** The log is restored too, and every agent has lost its process and its cache. [Nothing tells that from a reboot](../limits-of-following.md).
- **Cost:** An agent that was offline during the restore can turn the switch on again after `apply --enable`. So can any agent's certificate.
- **Test:** `a_restored_controller_takes_the_kill_switch_from_an_agent`, `operations/restored_controller_undoes_kill_switch.py`.

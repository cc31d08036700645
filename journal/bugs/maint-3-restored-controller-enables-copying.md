# A restored controller undoes the kill switch (MAINT-3, open)

- **Found by:** an independent tester (a model).
- **Symptom:** After `apply --disable` and the restore of an earlier backup of the controller, 50 of 50 requests were copied.
- **Cause:** The controller sends its settings to every agent that has another version, also a later one.
- **Why it is open:** There was no time for an attempt. Agents cannot just refuse an older version, since a recreated cluster has one too. The
  controller would have to withhold its settings until it has seen that the log has no later version, and `apply` would have to ask for
  `--enable` or `--disable` if it has.
- **Test:** `operations/restored_controller_undoes_kill_switch.py`, which is expected to fail.

# `teardown` on a retired host dropped the active node's slot (RUNBOOK-4)

- **Found by:** a tester (a model), on the operator's tools.
- **Symptom:** It failed while the slot was in use, and otherwise ended the change log.
- **Cause:** The host's marker says that it once had the slot, and not that it still has it.
- **Fix:** `teardown` asks the log nodes for the newest segment, and leaves the slots alone if another host has written it. The controller's assignment was
  rejected as evidence: it has a host name, which differs between two containers on one volume.
- **Later fix:** A slot that is confirmed beyond the host's stopped follower proves a takeover without the log nodes
  (`a_stopped_follower_knows_that_another_has_consumed_its_slot`).
- **Tests:** `runbook/teardown_of_former_snapshot_host.py`.
- **Cost:** Up to 4 s if a log node accepts connections and no majority answers.
- **Later fix:** A host records each position durably before it confirms it, and that of a slot which it creates. A slot beyond that is another host's, also after a kill
  (`a_killed_follower_knows_that_another_has_consumed_its_slot`). It costs up to two small fsyncs a second, and production retains its WAL for about 0.5 s longer.
- **Still true:** If production has written no WAL since the takeover, the later node is stopped and the log nodes do not answer, the former host drops the slot. Its own files and the slot are then
  exactly as if nobody had taken over, and that slot must not be left behind.

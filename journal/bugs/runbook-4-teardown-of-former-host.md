# `teardown` on a retired host dropped the active node's slot (RUNBOOK-4)

- **Found by:** a tester (a model), on the operator's tools.
- **Symptom:** It failed while the slot was in use, and otherwise ended the change log.
- **Cause:** The host's marker says that it once had the slot, and not that it still has it.
- **Fix:** `teardown` asks the log nodes for the newest segment, and leaves the slots alone if another host has written it. The controller's assignment was
  rejected as evidence: it has a host name, which differs between two containers on one volume.
- **Later fix:** A slot that is confirmed beyond the host's stopped follower proves a takeover without the log nodes
  (`a_stopped_follower_knows_that_another_has_consumed_its_slot`).
- **Still true:** If the former node was killed and the log nodes do not answer, `teardown` drops a slot that is not in use. A killed node's own slot can be ahead of its files
  too, as during a load, and must not be left behind.
- **Tests:** `runbook/teardown_of_former_snapshot_host.py`.
- **Cost:** Up to 4 s if a log node accepts connections and no majority answers.

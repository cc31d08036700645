# A rolling restart left the slot of a removed database (RUNBOOK-1)

- **Found by:** a tester (a model), on the operator's tools.
- **Symptom:** The slot retained WAL, was not reported, and survived `teardown`.
- **Cause:** Only the former active node had its record, and a standby drops nothing.
- **Fix:** Each checkpoint's context has all of the node's records, and a takeover copies them. Letting the standby drop its own records was rejected: its
  configuration can be newer than the active node's, whose slot it would drop.
- **Still true:** A log that an earlier release has written has no records until this release has continued it.
- **Tests:** `runbook/standby_leaves_former_slot.py`.
- **Cost:** Version 5 of the follower's state.

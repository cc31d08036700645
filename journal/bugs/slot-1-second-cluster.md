# A new cluster dropped a stopped cluster's slot (SLOT-1)

- **Found by:** a tester (a model), whose part was the operator's tools, from the code.
- **Symptom:** With the default `slot_name`, a second cluster on one database replaced the first one's slot while that was not connected. That ends the first one's change log. Also, `status` had no problem
  after the third failed load of a follower.
- **Cause:** A load dropped any slot with its name, since a snapshot node on another host can have left one without a checkpoint. `record_snapshot` cleared `has_diverged` to stop the retries, and `status` read the same flag.
- **Fix:** A valid slot that exists in the cluster's first epoch, and that the store has not recorded, cannot be this cluster's. The cut [fails](verify-2-copy-beside-foreign-slot.md), and `.slot.foreign` keeps that refusal across restarts until
  the slot is gone. `describe_missing_follower` reports a copied server without making a generation due.
- **Rejected:** A cluster's ID in the default name would leave the slots of earlier releases, and of each deleted data directory, behind unnoticed. Refusing every unrecorded slot would need an operator after a failover during the first load.
- **Test:** `runbook/second_cluster_drops_slot.py`. No test covers the report after three failed loads.
- **Cost:** After a data directory is deleted without `teardown`, the operator must drop the slot. `status` says so.
- **Still true:** The second cluster drops the slot if its first load comes in a later epoch, or on a standby's host.

# `teardown` dropped the slot before a standby took over (ADMIN-22)

- **Found by:** a tester (a model), whose part was the operator's tools.
- **Symptom:** A script stopped the active node and ran `teardown --yes`. The change log ended, and the standby reloaded production.
- **Cause:** `teardown` looked only for a takeover that had happened.
- **Fix:** The controllers' status lists the running snapshot nodes, and `teardown` refuses to drop a slot while another host has one.
- **Rejected:** Leaving the slot and removing the rest. If that standby is stopped before it takes over, no host would be sure to drop the slot.
- **Test:** `runbook/teardown_before_takeover_drops_slot.py`
- **Cost:** Up to 4 s for each database if a controller accepts connections and has no majority. A node that was killed counts as running for 6 s.

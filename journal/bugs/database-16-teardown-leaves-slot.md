# `teardown --yes` left the slot in production

- **Found by:** an independent tester (a model).
- **Symptom:** A load was interrupted while production did not answer. `teardown --yes` then exited with 0, and the slot
  stayed.
- **Cause:** The follower's directory was the only record of the slot. It was deleted first, and created again only
  after the drop had timed out.
- **Fix:** `snapshots/.slot` is written before the slot is created, and removed only after it has been dropped. Asking
  production from every host was no option, since workers cannot reach it.
- **Cost:** One empty file.
- **Test:** `production_conflicts::the_store_records_a_slot_for_as_long_as_production_has_it`.

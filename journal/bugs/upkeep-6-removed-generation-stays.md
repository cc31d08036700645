# `snapshot remove` left files (UPKEEP-6, UPKEEP-3)

- **Found by:** an independent tester (a model).
- **Symptom:** On another host than the snapshot node's, it deleted nothing. For the newest generation, it left the change log and the workers' copies.
- **Cause:** The command deleted only local files, and only earlier change logs. A worker kept every copy that was newer than the catalog.
- **Fix:** The controller remembers the last 1,000 removed generations, and the snapshot node deletes their files. A change log goes unless an earlier
  generation of its fingerprint remains. Workers read that list too ([REMOVE-1](remove-1-empty-controller-deletes-copies.md)).
- **Rejected:** Deleting every unlisted snapshot, because an emptied controller would then destroy them all.
- **Second fix:** A generation that a restored controller lacked stayed until `teardown`. The snapshot node now expires it like a listed one: once retention has
  purged every capture through `max_age` after a later, listed generation.
- **Not covered:** Until then it has no ID for `snapshot remove`. Registering it again would also revive what earlier releases failed to delete,
  and the controller refuses a replaced fingerprint.
- **Cost:** One call to the controller every 5 s.
- **Test:** `a_removed_generation_keeps_its_segment_only_while_an_earlier_one_remains`, `operations/snapshot_remove_on_other_host_keeps_files.py`,
  `operations/removed_generation_stays_on_disk.py`, `a_snapshot_that_the_catalog_lacks_expires_before_its_successor`,
  `operations/unlisted_generation_never_expires.py`.

# After a restore, the blocks of a later generation stayed in the bucket (RUNBOOK-12)

- **Found by:** a tester (a model), on the operator's tools.
- **Symptom:** `snapshot remove` succeeded, and the blocks never expired.
- **Cause:** Only a file with a tombstone was deleted, and the restored log knew no such file.
- **Fix:** The leader also deletes a file that no member knows, once all have answered. A tombstone from `snapshot remove` would not have covered a generation
  that expires.
- **Tests:** `runbook/restore_orphans_generation_in_bucket.py`.
- **Cost:** The bucket is listed once a minute, also without tombstones.

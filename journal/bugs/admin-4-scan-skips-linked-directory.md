# `scan` skipped a data directory that is a link (ADMIN-4)

- **Found by:** an independent tester (a model).
- **Symptom:** With `data/snapshots` on another disk, `scan --values` found nothing and exited with 0.
- **Cause:** It followed no link below the data directory.
- **Fix:** Each `ROLE` and `ROLE/NAME` that leads elsewhere is searched too. Deeper links can be a candidate's, and are still not
  followed.
- **Cost:** None.
- **Test:** `operations/scan_skips_linked_directory.py`.

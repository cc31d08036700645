# The first `init` wrote no key if the data directory had any entry (MAINT-4)

- **Found by:** an independent tester (a model), and CI.
- **Symptom:** With `lost+found` or a link to another disk in the data directory, `init` wrote no key or policy.
- **Cause:** The fix of [ADMIN-7](admin-7-init-writes-second-key.md) took any entry for a cluster's data.
- **Fix:** Only the directory of a configured node counts.
- **Cost:** None.
- **Test:** `operations/first_init_on_mounted_disk.py`, `operations/teardown_directories.py`.

The first fix still took an empty directory of a node, such as its disk's mount point, for a cluster's. The fault test
showed that, and such a directory now counts only if it has files.

# `doctor` exited with 0 while all nodes were down (DOCTOR-1)

- **Found by:** an independent tester (a model).
- **Symptom:** The check of the cluster was `skipped`, while `status` failed.
- **Cause:** `doctor` also runs before the first `up`, and took every silent cluster for one that had never started.
- **Fix:** The check fails if a configured node has data on this host.
- **Not covered:** A host without a node's data cannot tell the two apart, and still skips the check.
- **Cost:** `doctor` exits with 1 after a deliberate stop too, until `up` or `teardown`.
- **Test:** `starter_cluster_survives_failures_and_is_removed_by_teardown`.

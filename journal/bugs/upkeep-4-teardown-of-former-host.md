# `teardown` of a former directory deleted the running log's objects (UPKEEP-4)

- **Found by:** an independent tester (a model).
- **Symptom:** After the log nodes had moved under their names and addresses, `teardown --yes` on the old copy emptied the object store.
- **Cause:** A node counted as local if its directory existed.
- **Fix:** Without `--object-store`, the store stays while a configured log address accepts a connection.
- **Not covered:** The moved nodes are all down, or have other addresses than the old file.
- **Cost:** Up to 1 s.
- **Test:** `operations/teardown_of_former_host_deletes_objects.py`.

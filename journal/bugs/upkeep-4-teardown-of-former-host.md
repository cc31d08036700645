# `teardown` of a former directory deleted the running log's objects (UPKEEP-4)

- **Found by:** an independent tester (a model).
- **Symptom:** After the log nodes had moved under their names and addresses, `teardown --yes` on the old copy emptied the object store.
- **Cause:** A node counted as local if its directory existed.
- **Fix:** Without `--object-store`, the store stays while a configured log address accepts a connection.
- **Second fix:** That missed moved nodes that were all down, or had other addresses. Now only `--object-store` deletes objects. Where `teardown --yes`
  used to delete them, it removes nothing and exits with 2, since the directory is the only record of their prefix.
- **Rejected:** An owner's marker in the bucket. A copy that has not started yet cannot have changed it.
- **Cost:** Up to 1 s. A cluster on one host needs `--object-store` too.
- **Test:** `a_corrupt_object_is_reported_and_never_served_and_teardown_deletes_the_objects`, `operations/teardown_of_former_host_deletes_objects.py`.

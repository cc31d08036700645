# A failover lost what a GET request had written (AUDIT-11)

- **Found by:** an independent tester (a model).
- **How it showed:** A `GET` created a cart with a new column. After the worker's restart, 20 of 20 reads of it were
  mismatches.
- **Cause:** Only rebuilt requests with an unsafe method got a lane to restore their patches.
- **Fix:** So does any request that was in progress during such a write and shares a rare value with it.
- **Test:** `tests/cases/failover/failover_loses_patch_of_get.py`

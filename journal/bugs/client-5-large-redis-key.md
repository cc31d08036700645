# One `SETBIT` with a large offset failed the sandbox (CLIENT-5)

- **Found by:** a tester (a model), whose part was clients and connectors.
- **How it showed:** The partition restarted until the request was dropped, and the gate blamed the candidate.
- **Cause:** A written key above 32 MiB was a failure of the store.
- **Fix:** Such a write is compared by its commands, and the next execution starts from the last readable state of the key.
  A higher limit would only move the failure, and every version would hold the whole bitmap.
- **Test:** `tests/cases/stores/large_redis_bitmap_fails_own_version.py`
- **Cost:** Later requests lack that write.

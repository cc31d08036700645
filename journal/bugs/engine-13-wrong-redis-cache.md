# A new cache that served another customer's quote passed the gate (ENGINE-13)

- **Found by:** a tester (a model), whose part was verdicts and the gate.
- **How it showed:** 5% of the quotes were `state`, which the gate allows.
- **Cause:** Every mismatch that needed another session's key was withheld, because its invalidation might be in another partition.
- **Fix:** For a key that only the candidate has, `may_lack_invalidation` must show that possibility. It needs another partition or a nearby write of the key, and a
  control whose result was different when the key was written.
- **Remains:** With several partitions, the verdict is still `state` if the key is older than the retained states, or if the control uses a provider or Redis. Failing the gate there
  would fail every correct cache with an invalidation, as long as partitions do not share their keys (REDIS-1).
- **Test:** `tests/cases/engine/stale_redis_cache_passes_gate.py` and `tests/cases/stores/wrong_shared_cache_in_two_partitions.py`
- **Cost:** One more execution for such a mismatch, and a wait for nearby writers in a run with one partition.

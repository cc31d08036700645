# Written Redis keys slowed every request (LOAD-12)

- **Found by:** a tester (a model), whose part was load.
- **How it showed:** With 200,000 written keys, each request cost 17 times the CPU time.
- **Cause:** Each execution scanned all written keys for those that expire in its range.
- **Fix:** They are indexed by their expiry times.
- **Test:** `tests/cases/load/written_redis_keys_slow_every_request.py`
- **Cost:** One more entry in memory for each written key that expires.
- **Result:** One request took 5.3 ms of the worker's CPU time before the keys were written, and 3.9 ms after.

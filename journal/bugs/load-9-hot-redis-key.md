# A frequently written Redis key hid regressions (LOAD-9)

- **Found by:** a tester (a model), whose part was large, hot and long inputs.
- **How it showed:** With 100 increments of one counter each second, two wrong responses were `nondeterministic`, and the gate
  passed.
- **Cause:** A key kept 32 versions, so other sessions' writes removed the one that a confirmation needed.
- **Fix:** A request pins each version that it has seen. A key also keeps the versions after the partition's horizon, up to 16
  MiB, for requests that start late. Keeping all versions for the oldest open view was rejected, since a race sample holds its
  view for long.
- **Test:** `tests/cases/load/hot_redis_key_hides_regression.py`, and
  `a_hot_key_keeps_the_versions_after_the_horizon_and_those_that_a_request_has_seen`
- **Cost:** Up to 16 MiB for each hot key and side.

# Redis writes in a wrong order matched without lanes (STORE-1)

- **Found by:** an independent tester (a model).
- **How it showed:** `HSET` before `DEL` deleted every cart, and 20 of 20 matched.
- **Cause:** Only Kafka messages made the matches of writing requests be sampled.
- **Fix:** Redis writes do too.
- **Test:** `tests/cases/stores/redis_write_order_is_not_compared.py`

# A session that reached `max_age` on a new generation lost its writes (CLIENT-10)

- **Found by:** a tester (a model), of the connectors.
- **How it showed:** From then on both sides lacked its Redis writes, and each read was `state`.
- **Cause:** It was restored from its last `idle_timeout` only.
- **Fix:** It is restored from its last `max_age`. A repetition has those of the older requests that follow the
  snapshot.
- **Cost:** Such a session reads up to `max_age` of its requests once, and without a change log repeats those since the
  snapshot.
- **Test:** `tests/cases/stores/old_session_loses_redis_writes.py`.

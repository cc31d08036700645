# An omitted `DEL` or trim matched if the key existed afterwards (PROTOCOL-16)

- **Found by:** a tester (a model), whose part was clients and connectors.
- **How it showed:** `HSET` without its `DEL`, and `LPUSH` without its `LTRIM`, matched in 24 of 24 requests whose keys the
  copy lacked.
- **Cause:** A command that found nothing was reported only for a key that was absent at the end. Trims were also dropped as
  a worker's polls.
- **Fix:** Such a command is an effect of its own, unless a `SET` has replaced the value anyway. As a part of the key's
  change, a poller's clean-up would have been mixed with the request's write. Only a trim that equals a pop counts as a poll.
- **Second fix:** The trim of an `XADD` is taken from `MONITOR` as an `XTRIM`, since the server replicates the length that an approximate one has left. `EXPIRE`, `PERSIST` and `SET XX` count
  only if the copy lacked the key. On a key that it has, `INCR` with `EXPIRE NX` must still equal `INCR` with an `EXPIRE` on the first use.
- **Test:** `tests/cases/protocols/redis_omitted_delete_before_write_matches.py` and `tests/cases/protocols/redis_omitted_no_op_matches.py`

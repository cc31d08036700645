# A restored stream gave IDs that its consumer had passed (PROTOCOL-8)

**Found by** a tester (a model), of the clients and connectors.

**Symptom.** The job of a slow request never ran on either side, so its wrong message matched.

**Cause.** A request that is executed after later ones gets an earlier clock and an earlier copy of the stream. `XADD *` then gave an ID below the last one that `XREAD` had returned.

**Fix.** The worker remembers each stream's highest ID, and restores a stream with `XSETID`. IDs then only grow, as on a real server.

**Remaining.** If the stream does not exist yet in the request's state, its first ID comes from the clock.

**Tests.** `protocols/redis_stream_consumer_misses_entry.py`.

**Cost.** One more command for each restored stream.

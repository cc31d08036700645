# Redis and further databases as stores

## The problem

Redis could only run as an `egress.service`: empty, so a request that read a cart was inconclusive, and unobserved, so the gate
needed a waiver for all of its traffic. A generation had one PostgreSQL database.

## Reading production

| Option | Result |
|---|---|
| `SYNC`, or `BGSAVE` and the RDB file | One instant, but production forks, and the format needs a parser for each release. Not built |
| `SCAN` and `DUMP` | The same parser, and one command serializes a key of any size. Not built |
| `SCAN` and paged, typed reads | Chosen. Read-only, with no fork, and the rate can be bounded. It is no instant |

The scan precedes the generation's timestamp, and so do the transaction snapshots of named databases. A missing write makes the
control differ from production, which is inconclusive. A write that is there too early makes an idempotent service skip its
logic on both sides, which would be a false match.

The snapshot is a file of typed entries and no RDB, so that any server can load it, `scan` sees its text, and an undo can look
up one key.

## Observing writes

| Option | Result |
|---|---|
| A proxy, or `MONITOR` alone | Shows attempts: a poller's `BLPOP` and a failed `SETNX` would be writes without an owner |
| The AOF | Lacks `PUBLISH` |
| The replication stream, compared as commands | Real effects, but `SETEX` against `SET` and `EXPIRE` is a false mismatch |
| Reading each written key back | Net effects, but in the concurrent replay another request may have overwritten a wrong value |

The last two are combined. The concurrent replay, which can only say `match`, pairs commands. An execution alone compares states.
Both use the same part names, because noise is measured in the second and applied in the first.

## What went wrong

- **A wrong time to live passed.** The stream has absolute expiry times, and two sides' times are compared within
  `clock_tolerance`, a minute. 55 s against 60 s was then found in 12 of 40 requests. A second connection runs
  `MONITOR` and supplies the time to live as the client gave it. The first version of the test passed without that: its route
  also wrote a random value, so all of its requests were executed alone.
- **A lane gave a false match.** The candidate added 2 to an existing cart. The concurrent replay saw that, and the lane, which has
  no cart, then saw equal sides. A lane that used a store without a change log now needs a session replay too.
- **So did a session replay.** The candidate was wrong on a cache hit, and the session alone has a miss. Such a request is now
  inconclusive. The same cannot be done for unpaired writes: an unchanged service has them whenever two sessions race for a key.
- **Valkey 9.1 reads the wall clock once per millisecond.** Right after a step it still had keys that had expired, so an execution
  asks for its `TIME` first. It also reports `multi=0` for a client that has finished a transaction, where Redis reports -1.
- **Fields named by key.** With keys such as `quote:c10000123`, each customer had a field of its own, and noise was measured
  again for each: 0 of 300 such requests were settled in the concurrent replay. Named by template, 299 of 300 were.
- **An expiry looks like a deletion.** It is replicated as `UNLINK`. Keyspace notifications were the first plan, but a service can
  turn them off. The worker follows each key's expiry time instead.

## Measurements

`carts.cjs` from the tests, with ioredis on Redis 7.0: 200,000 hashes of two fields, and 300 sessions of 7 requests. One run each,
with a development build, on 32 shared cores at a load average of 60 to 100.

| | Result |
|---|---|
| Snapshot at the default rate, including the start of the cluster | 72 s, 15.6 MiB, no fork, 4.7 and 6.2 s of production's CPU in two runs |
| A client's `PING` before and during it, p99 | 3.7 and 2.9 ms; in the second run 2.9 and 3.1 ms |
| Unchanged, live and replayed again | 2,100 matches each, 5 and 12 of them by session replay. The replay took 26 s |
| Other commands with the same results | 2,100 matches, 1,564 of them by session replay, in 50 s |
| A wrong, a missing and an extra write, and a time to live that is 5 s short | All 1,200 requests that had one, in 109 s. 300 more inherited the wrong quantity and were mismatches too |

The rate limit accounts for about 32 s of the snapshot. The rest was not profiled.

## Keys in the branch engine

Its first version undid every write after its execution, so a session did not read its own keys.

| Option | Result |
|---|---|
| The snapshot and the session's own keys | Not built. A session keeps a cached price that another session has invalidated, and a regression on a cache hit matches |
| All of the partition's writes, in the order of their execution | Not built. Sessions run in parallel, so a request would see later writes, and a lost update of a hash would break a session's reads of its own writes |
| Versions of each key, by production's time | Chosen. A session keeps its own version of a collection unless a later one was derived from it |
| A shared server behind a proxy that copies keys on their first access | Not built. It would save the memory of one copy for each executor, but `SCAN` and scripts need a fallback |

Nothing is undone. An executor keeps what its last execution left, and gets only the keys in which the next view differs. An undo would
put a consumed job back into its list, where a blocked worker takes it at once.

A request learns only afterwards which keys it needed, from `MONITOR`. It is executed again if an earlier request has meanwhile
created or deleted one. Doing so for every changed value would execute all requests that share a counter in series. The faulty cache hit of
`carts.py`, which the two-stage engine left inconclusive, is now a mismatch.

## Not built

- A change log for Redis. `CLIENT TRACKING BCAST` would name the changed keys without any write or setting in production, but not
  their values at a moment.
- Followers for named databases. A lane would have to merge several logs by commit time.

# Assumptions about what we rely on

The code was read against the source or documentation of each dependency. A row says how an assumption
was checked: **source** is the dependency's code or rustdoc at the pinned version, **test** is a test
here against the real program, and **reading** is our code against the behaviour as the reader (a model)
knows it, with nothing opened or run. Each fixed fault has a test, and all but two of those were seen to
fail without the fix: the refusal's header and the `Origin` check were only reasoned to.

## Faults found

| Assumption | Fact | Effect | Fix |
|---|---|---|---|
| `test_decoding` writes in the client's encoding | It writes in the database's, and the WAL sender converts nothing | In a LATIN1 database every non-ASCII letter became U+FFFD, so `é` equalled `è`; a non-ASCII table name ended the stream | The server converts each non-ASCII row change. Invalid bytes of an `SQL_ASCII` database are escaped |
| Every table of a shadow database is logged | A migration can create an unlogged table or make one so | Its writes were invisible: a false match, or missing rows | The event trigger makes it logged |
| Changes past 16 MiB of a transaction are "counted" | Nothing read the count | A false match, or a false mismatch where the two cuts differed | A marker for each table reaches the comparison: `unverified_rows`, and rows that only the larger side can have are still a mismatch |
| Every write is decoded | Large objects are in a system catalog, which is not | A wrong content matched | A row that gets a new `oid` value has the same marker. Finding the writes themselves would need a scan of `pg_largeobject` for each read |
| `session_replication_role = replica` disables all triggers | Those enabled `ALWAYS` or `REPLICA` fire, and so do such rules | The follower would repeat their writes | `follow` is refused for such a table |
| Three timeouts can end a snapshot's sessions | Release 14 added `idle_session_timeout`, and 17 `transaction_timeout` | A long snapshot fails | Both are set to 0 where they exist |
| `sslrootcert=system` only names the roots | In libpq it also makes `verify-full` the default and the only valid mode | Without `sslmode`, unmasked rows could cross the network in plain text | As in libpq |
| A different UUID on each side is generated | Not in a foreign key, or in the key of an updated or deleted row | A candidate that chose the wrong row matched | Inconclusive; see below |
| Repeating a failed call without an idempotency key is harmless | After a timeout, reset or 5xx the provider may have executed it. Twilio's SDKs send no key with a message, and retry only 429, if asked to | A candidate that added such a retry, and so a second charge or message, matched | `repeated`, for `POST` and `PATCH`, unless production made that attempt too |
| Clients retry 408, 429 and 5xx | Stripe's SDKs also retry 409, and whatever has `Stripe-Should-Retry: true` | A candidate that gave up on those had no difference in its calls | Both count as failed attempts |
| Clients do not retry the refusal's 501 | Stripe's SDKs retry every status from 500, twice by default in Python, after 0.5 s and up to 1 s | Each refused call held its session that long | The refusal has `Stripe-Should-Retry: false` |
| A browser always sends `Sec-Fetch-Site` | Only over HTTPS or to `localhost`, and the UI serves plain HTTP | Another port of the UI's host could submit its forms | `Origin` is compared with `Host` |

**Random keys.** With serials, a value above the shadow sequences' start shows that some session generated
the row. A UUID shows nothing. Calling the difference a regression would be a false mismatch whenever two
sessions share a generated row. A set of every key that the control generated would decide it exactly, but it
grows with the run; a Bloom filter saturates back into false matches. So the difference is unattributed. The
cost is recall: a wrong UUID that shows only in rows is inconclusive, not a mismatch. On pantry, which has UUID
keys, it cost nothing: 5,854 of 5,854 verdicts were correct (30 s, development build).

## openraft 0.10.2 (source)

| Contract | Ours |
|---|---|
| Votes and entries are written in submission order, and a vote is durable before `save_vote` returns | One writer executes all operations in order |
| Entries are readable when `append` returns, and the callback follows the fsync | They enter the tail first, and leave it only once written |
| A truncation leaves no hole after a crash | Segments are removed newest first, each with a directory sync |
| Without `save_committed`, the state machine reverts to the checkpoint at a restart | Reads that must be current use `ReadIndex`. Closed records never change, and a replica leads only after it has applied an entry of its own term |
| A snapshot is durable before `install_snapshot` returns | It is saved before the state is replaced |
| A transport may merge or omit stream requests, and must answer in order | We omit requests that only announce a commit. openraft credits an acknowledgement with the *earliest* sending time for that log ID, so an omitted request never counts as contact |
| `ForwardToLeader` means not appended, and `LogEntryDiscarded` means unknown | They map to `NotLeader` and `OutcomeUnknown` |
| An unreachable peer's pre-vote must be an error, not a grant | It is |

Three deviations are deliberate, and must be checked again when the pin moves:

- `limited_get_log_entries` must not return nothing for a non-empty range. Ours does while no replica can
  supply a corrupt entry. This version warns, sleeps 10 ms and asks again; an error would stop Raft.
- Calls use their own 5 s timeout, not `soft_ttl`. A heartbeat to a silent peer therefore blocks the next
  one for up to 5 s.
- `allow_log_reversion` adds no safety by itself. The [rejoin protocol](rejoin.md) does.

The state machine's worker collects a whole batch before it applies it, so the lazy `entries_stream` saves no
memory. A restart holds the log since the checkpoint, about 256 MiB for each shard.

## PostgreSQL 15 and 18

| Area | Holds | How |
|---|---|---|
| `COPY` text | One row to a message; the seven escapes; `\N`; no columns; generated columns are left out; identity values are kept | Test |
| Exported snapshots | Each stream imports the snapshot. `TRUNCATE` and rewrites ignore it, so the file node is checked under the lock | Test, reading |
| Output settings | `DateStyle`, `IntervalStyle`, `TimeZone`, `bytea_output`, `extra_float_digits` and `lc_monetary` are connection options, on replication connections too | Reading |
| Unchanged TOAST values | The follower leaves the column out. A shadow database has `REPLICA IDENTITY FULL`, so the old row has the value | Test |
| `TRUNCATE`, partitions | A root is listed with its partitions; rows are routed through the root, since a masked key can move them | Test |
| Large transactions | Streaming and two-phase decoding are off, so a transaction arrives whole, at its commit | Reading |
| Keepalives | Their position is used only between transactions, and never moves back | Reading |
| Sequences | They are not in the stream, and are read from production for each generation | Test |

Left as they are. Only the first can hide a difference:

- A write to a large object is not noticed unless the request also stores its OID in an `oid` column.
- A key that contains a generated column makes the follower diverge, and reload, when the other key columns
  are not unique.
- A continued or cyclic sequence that was restarted and not used since is left at its start value.
- A server parameter that the reading role overrides is not copied.
- In an `SQL_ASCII` database, bytes that are not UTF-8 fail the snapshot.

## FUSE (fuser 0.23) and the preloaded library

No fault was found.

| Area | Holds | How |
|---|---|---|
| Truncation on open | fuser does not request `FUSE_ATOMIC_O_TRUNC` or the writeback cache, so `O_TRUNC` arrives as `setattr` and every write arrives at once | Source |
| Short reads | With direct I/O a short reply means the end of the file, and ours is short only there | Reading |
| `forget` | It is ignored, which is safe because no inode number is reused | Reading |
| Unlink or rename over an open file | The content stays until the last `release` | Reading |
| `fsync` | It does nothing. The journal is valid for one boot | Reading |
| The library | A block is marked before it changes, and a truncation marks what it removes. PostgreSQL never reads a page while it writes that page. Any failure falls back to the mount | Reading |

## Stripe and Twilio (source)

The SDKs are those of the language tests: `stripe` 17.2 and `twilio` 9.14 for Python, and those in
`package-lock.json` for Node.js. Stripe's add a random `Idempotency-Key` to every `POST` and reuse it in
retries, and Node's retries a closed connection once even with retries off. A retry with the same key gets the
same recording again. Stripe would refuse the key with another body; we answer, and report `repeated`.

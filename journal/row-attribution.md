# Which request wrote this row

[Two stages](two-stage-replay.md) replaced this.

## The problem

Rows are compared between the candidate and the control, request by request. The write-ahead log
names no request, and the service is unmodified. A transaction given to the wrong request on one side
is two false mismatches: a missing row and an extra one. A call without `baggage` has the same problem.

## Options

| Option | Result |
|---|---|
| One request at a time in each sandbox | Exact for synchronous writes, but one request per round trip. Kept as `--serial`. |
| A comment or a logical message from the service | Exact, but changes the service. |
| A proxy in front of PostgreSQL | A pooled connection does not know its request either. |
| The user declares a key column for each table | More set-up, and a table without the session's key has no answer. |
| **Commit time, then shared values** | Chosen. No configuration. |

## The rule

The contenders are the requests in flight at the commit time. Each is scored by the row's tokens
that occur in its request, response and calls: 3 points per character in a key column, 1 elsewhere,
for at most 10 characters. Length stands in for rarity. Each shadow sequence has its own range of
large numbers, so a generated key usually decides alone. A lead of less than 6 points is ambiguous.

Four additions cover the cases that values miss:

- A route that has certainly made a transaction of the same shape gets 12 points. This separates a
  writer from a reader.
- A session remembers the last 8 keys that it wrote, for requests that carry only a cookie.
- A write after the response is found through an index of the identifiers of answered requests. A
  scan of every open request was estimated at 0.5 ms per write and not built.
- A late write may overlap the session's next request on one side only. If the two sides then have
  opposite surpluses of one shape, the transaction moves back. The simpler rule, that a write during a
  `GET` belongs to the preceding `POST`, would blame the wrong request for a `GET` that starts to write.

An ambiguous transaction still goes to its best contender. Leaving it unattributed would turn an
extra row into a match.

## What went wrong

Two concurrent logins each insert a row whose only visible value is a small customer ID. 1% to 3% of
logins were `ambiguous_rows`. Ties were broken by the order of sending, so one request could get both
rows on one side. Ties now go to the request with fewer such effects, then to the earlier response.
Letting one digit decide was rejected: a constant foreign key such as `status_id = 1` would then
give a confident wrong answer.

## Serial replay

After an ambiguous verdict, that route's requests do not overlap any other such route's for a while.
Stopping all other requests was rejected, since one slow request would then stall a live run into
shedding, which loses more verdicts than the ambiguity does.

That prevents further ambiguity, but the first verdict stood, since a request is never sent twice to one
overlay. It is now settled on other overlays.

| Option | Result |
|---|---|
| Compare the contenders' rows as one set | Shows that they all match, but cannot say which one has an extra row. Not built. |
| A standing second pair of sandboxes | No start-up delay, but it doubles memory for an event that did not occur once in 47,000 requests of the Python service. Not built. |
| Commit the verdict and amend it later | The ledger and the summary would need retractions. Not built. |
| **New sandboxes for each batch, while the cursor waits** | Chosen. It is the code of `shadowtee replay`, and the partition keeps executing. |

The second replay has only those sessions, so a difference that needs concurrency does not recur in it.
Its failure never restarts the partition: it has a context and a thread of its own.

The first version replayed only the request whose rows differed. Its test failed on a loaded machine with
no mismatch at all: the extra row had gone to another contender, which the serial replay cleared, while the
request that wrote it had one row on each side and matched. So "an ambiguous transaction never changes a
match" was wrong. A match with an ambiguous transaction now waits for the other contenders, and is
replayed too if the rows of any of them differ.

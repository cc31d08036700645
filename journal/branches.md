# Giving every execution its own state of production

## Problem

In open-world workloads, 80% to 100% of the requests had to be executed again on production's state. A private database with
its own applier for each executor reached 14 to 55 verdicts/s.

## Options

The prototypes ran an order service with 40% writes on 8 cores of a shared machine, without sandboxes. Figures are medians of three.

| Design | Minimal service, verdicts/s | 0.9 ms service, verdicts/s | Retries at 10,000 requests/s |
|---|---|---|---|
| Two directly driven services | 8,780 | 2,810 | |
| A: a proxy wraps each request in a transaction, and the state advances in ticks | 3,455 | 1,376 | 23% |
| B: concurrent batches, first pass only | 2,971 | 1,513 | 7.5% |
| C: physical copies | Not built: freezing a parent takes 2 s | | |
| **D: a table access method** | **8,039** | **2,648** | **0.62%** |

A also never checked deferred constraints, and let `SKIP LOCKED` skip other executors' rows. A review of D's prototype found ten
silent wrong results, from later DDL, tables left on the heap, `TABLESAMPLE`, index-only and parallel plans, upserts and cursors.

## Decisions in the product

These were reasoned, not measured against each other.

| Question | Chosen | Rejected |
|---|---|---|
| Selecting a branch | The worker passes the accepted descriptor to the postmaster's `accept` | A relay to an address for each branch copies every byte. Replacing the socket after authentication would make the worker handle TLS and cancellation. |
| Holding the horizon | The field that replication slots use | An open transaction needs a connection that never ends. |
| Clock, sequences, advisory locks | Replacing entries of `fmgr_builtins` | The server ignores catalog changes to built-in functions. Freezing `gettimeofday` would stop timeouts. |
| Reset | Two alternating logs, with discarding done by the next read | One log needs a second round trip after each write. A ring touches all its memory in time. |
| Applier | Plain SQL in savepoints | The prototype's native one took 11 µs per row, but only for one `bigint` key. |
| `VACUUM FULL` | Refused | The rewrite forms new tuple headers, which would lose the private flag. |

## What the fuzzer found

The prototype's fuzzer had one connection. Three connections with a 1 ms `lock_timeout` also compare row locks.

- The heap treats an update after `FOR UPDATE` as a key change, so `FOR KEY SHARE` fails to serialize. The first fix was wrong when
  the lock and the update were in different subtransactions: there the heap marks only that version.
- The heap can wait before a serialization failure that a branch reports at once. The fuzzer accepts that.

Runs of 60,000 statements then passed on 17.10 (seed 4) and 18.6 (seeds 6 and 7). One of 45,000 had passed on 14.23 (seed 2) before the
second fix. Other long runs stopped where the heap's own result is not defined:

- Seed 3 on 16.14: an insert with an exclusion constraint got a violation where the heap waited. It can overlap two rows, so the
  error depends on their physical order. The statement is now marked as unordered.
- Seed 3 on 16.9 then reached a `REPEATABLE READ` transaction that sees two rows with one primary key, in the heap too. Their order, and a join
  that stops at the first match of a unique key, depend on the plan. The queries no longer rely on uniqueness.
- Seed 5 on 15.20: an update waited for a pending duplicate of a deferred unique key, and the heap's did not. A HOT update skips that
  check, and a branch has none. With an index that prevents HOT updates, the heap waits too, and the run passes.
- Seed 7 on 17.5: under `REPEATABLE READ`, that release's `MERGE` updated a row that another transaction had changed, in the heap too, instead of failing to
  serialize. A second `MERGE` of that row then gave error 21000 in the heap and 27000 in the branch. The seed passes on 18.6.

## What the fuzzer could not find

It runs one statement at a time. Three outbox pollers that woke at the same virtual instant deadlocked under `SKIP LOCKED`, because two had locked one row. A
lock is appended only if the log's length is as it was before the check for conflicts. But the length rose before the entry reached its hash
bucket, so a check could count an entry and not find it. The length is now read under the branch's lock.

## Not done

An update copies unchanged TOAST values, which took the prototype 30 ms for 1 MB. The product's throughput is not measured here.

# Applying the updates of a hot row

## Problem

A state server keeps at least 15 s of each row's versions, and a lookup by key visits them all. The applier's cost for one row therefore grew with the square of its rate. At 4,000 updates/s it
applied 1 s of production in about 5 s, and every partition waited for it (LOAD-6).

## Options

| Option | Result |
|---|---|
| Keep fewer states | Not built. A request needs the state of its own time, so the bound would change answers. |
| Merge consecutive updates of a row | Not built. It removes the states between them, and nothing says in advance which ones a request saw. |
| Remember each batch's `ctid`s in the worker, and follow them with `currtid2` | Not built. It needs a round trip, visits the batch's versions, and does not take a partitioned table. |
| Keep each row's newest `ctid` in a setting of the applier's session | Chosen. `RETURNING set_config(...)` stores it, so a batch stays one pipeline, and a rollback restores it. |

The statement checks the key at that `ctid`, and falls back to the index. So a wrong location costs only time, and the worker needs no exact bookkeeping: it gives the last 256 updated rows a setting each,
and uses the longer statement only from a row's second update on.

## Results

These are single runs on four shared cores of a machine with a load average of 70 to 80.

| `load/hot_row_stalls_live_run.py` | Verdicts |
|---|---|
| Before, 40 s, as the tester reported | About half, 30 s after the last request |
| After, 40 s | 40 of 40 after 3 s |
| After, 400 s | 400 of 400 after 3 s |
| After, 40 s, with an index on the counter | 7 of 40 after 30 s |

Ten times the rate was not tried.

## What remains

An update of an indexed column is no HOT update, and inserts an entry into each unique index. That insert presumably visits every entry with the same key, so its cost is still quadratic. The extension could skip the
check for an unchanged key by wrapping the index's access method, which needs bindings for that structure in five releases. A request that reads a hot row still visits its versions once.

# Why this needs several machines

## The problem

The first user has 300 gateways, 400,000 requests/s at peak and 1.2M in a burst. One process that
tees, masks, stores and replays would be far simpler, so the first question was whether it could do.

## What one machine cannot do

These are estimates from short prototypes and from the assumed sizes (2.5 KB raw and 600 B stored
per capture), not measurements of the product.

| Resource | At 400,000/s | At 1.2M/s | One large machine |
|---|---|---|---|
| Raw bytes, if masking were central | 1.0 GB/s | 3.0 GB/s | Fits a 25 Gbit/s link only just, and unmasked data would cross the network |
| Masking and compression at 16 µs | 6 cores | 19 cores | Fits |
| Stored bytes for a week | 145 TB | | Does not fit, before replication |
| Replay and comparison at 15,000/s per core | 27 cores | 80 cores | Fits |
| Candidate, control and two PostgreSQL servers | Twice production's own capacity | | Does not fit |

Two promises need several machines at any rate. A capture cannot survive the loss of the only disk
that has it. And the tee has to be where the requests are, on 300 hosts.

## Options

1. **Mirror from each gateway straight to the candidate**, as nginx and Envoy do. No log is needed,
   but sessions hop between gateways, so nothing orders them. Nothing can be replayed again, and a
   slow shadow pushes back on users: a prototype with nginx's `mirror` and a 1 s shadow served 64
   requests/s at every offered rate.
2. **One central collector.** It has the storage limit above, and its loss loses saved captures.
3. **Mask on each gateway host, shard a replicated log by session, and replay on many workers.**
   Chosen. Unmasked data never leaves its host, and each tier grows on its own.

## What it costs

Sessions need a total order across hosts, hence cluster time and closed timestamps. The ledger has
to add up across processes that can die. And a session is pinned to one sandbox, so state that
sessions share, such as stock, is consistent only within a sandbox.

# Each worker runs a migration itself

## The problem

A candidate's migration must not run for every sandbox: there is one for each partition, side and failure. It runs in a
sandbox of its own, and the frozen overlay is the image of all the others. The question was how far to share that image.

## Measurements

`cargo bench -p shadowtee --bench database -- overlay --scale 130 --round-count 0 --migration SQL`, one run each, on 2.1 GB
and an idle VM. The same run fetched the snapshot at 1,281 MB/s over loopback, which is about what 10 Gbit/s allows.

| Migration | Time, s | Layer, MiB | Ready on 24 workers, each migrating | Ready if one migrates and 23 fetch (computed) |
|---|---|---|---|---|
| Add a column | 0.16 | 9 | 0.16 | 0.34 |
| Create an index | 12.8 | 284 | 12.8 | 18.4 |
| Rewrite the table | 67.9 | 1,947 | 67.9 | 106 |

The last column is the migration, one upload and 23 downloads through the snapshot node's link. That design was not built.

## Choice

Every worker needs a new generation at the same moment, so those that do not migrate would only wait. A shared layer is
therefore never ready sooner, and it adds a lease and a dependence on one worker and the snapshot node for data that can be
recomputed. It would save one core per worker for the migration's duration, once a day.

It would win in one case: a worker that restarts or joins would fetch the index in 0.2 s instead of building it in 12.8 s. A
failover does not wait for that if the new owner has a partition of the run, since it then has the image.

Later runs do not reuse an image. A service is often a mounted directory that its developer edits in place, so an equal
configuration does not prove an equal migration, and a stale image would give wrong verdicts.

## A failure used to repeat the migration

The cache held weak references. A worker with one partition dropped the image with that partition's sandboxes, and migrated
again before it could continue. An unused image now stays for 90 s, or until its run leaves the worker.

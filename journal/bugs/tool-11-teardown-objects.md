# `teardown` deleted a running log's objects, or left some (TOOL-11, TOOL-1)

**Found by** an independent tester (a model).

**Symptom.** On a drained host with its old file, it emptied the live log's part of the bucket. With `--object-store` and four hosts, it
left one shard's objects.

**Cause.** It took the log's nodes from the file, and the shards from the host's own replicas.

**Fix.** A node records its shards' members, and all of them must be on the host for the default to apply. The shards are listed in the
bucket.

**Tests.** `a_corrupt_object_is_reported_and_never_served_and_teardown_deletes_the_objects`.

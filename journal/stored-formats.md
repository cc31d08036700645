# Fixtures of the stored formats

**Problem.** Every stored format had a version, but nothing would have noticed a change that made old
files unreadable: each test wrote its data with the build that read it.

| Option | Why not, or why |
|---|---|
| Golden bytes for each type | Postcard has no field names, so every type in a verdict needs its own case, and a missed one is silent. Kept for the two formats that the demo does not produce. |
| A whole data directory, PostgreSQL included, replayed by the new build | A snapshot needs the release of PostgreSQL that made it, so the test would fail on a newer distribution. The cluster's files are PostgreSQL's format anyway. |
| **The demo's log and controller directories, read through the public commands** | One archive of 0.8 MB covers calls, verdicts on all three channels, a dictionary, two runs and the masking fingerprint. |

The comparison allows new JSON keys and nothing else.

A short demo writes only open segments. The fixture therefore has three states of one demo: as appended,
after a small `retention_bytes` has sealed the segments and written index spans, and after a short
`retention_age` has forced checkpoints.

**What failed.**

- A purge by bytes wrote no checkpoint, because the first retained entry was still in the first segment.
- Growing the controller's log with `apply` did not reach a checkpoint in 180 s: it keeps 64 MiB. Its
  checkpoint has a fixture in the crate instead.

**Not covered.** The snapshot manifest is in the archive, but no command reads it without the cluster's
files. The follower's state and shared memory are recomputed or last for one boot.

## Upgrading one node at a time

The first change of a format marked every log entry as version 2. One upgraded leader would then have aborted both old followers.

| Option | Assessment |
|---|---|
| Negotiate in the greeting | Release 0.1 refuses any other greeting, and both ends write theirs first. |
| Commit a format version once every member supports it | Exact, but one dead replica would block verdicts until it is replaced. |
| Encode verdict summaries in both formats | Verdicts would continue during the upgrade, but lose their new fields. |
| **Ask peers with a method, mark each entry with the lowest version that can hold it, and postpone the others** | Chosen. Capturing needs only entries of version 1. |

Only the chosen one was built. Going from 0.1.0 under 480 requests/s, node by node and without workers, saved all 59,168 requests.
With workers and a live run, at 150 requests/s, all 13,159 requests were saved and matched.
A snapshot of the shard's state is always of version 2, so an old follower that is far behind aborts, and must be upgraded first.

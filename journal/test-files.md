# Test files: a finding that a developer can replay

## Problem

A mismatch could be replayed only beside the cluster, with the masking key and the whole snapshot. A developer could not check a fix, and CI could not
check a pull request. The replay had to stay the run's engine, since a second replayer would give other verdicts.

`shadowtee export` and `shadowtee test` therefore feed the engine through what it already reads. The rows become an ordinary snapshot and change log in
a temporary store. The requests go through the driver of `replay --session` and `calibrate`. The result is the release gate's `Report`. The engine has two hooks:
it asks the file for a session's earlier requests, and it reports the tables that a side has read.

The options that are marked as not built were rejected by reasoning, and have no numbers.

## The control

| Option | Result |
|---|---|
| **A declared control, as in a run** | Chosen. The verdict logic is unchanged. It costs the developer a second build, which CI has anyway. |
| The control's stored executions and noise profile (not built) | The engine asks the control for executions that depend on what the candidate does: other sequence offsets, other times, new processes, windows without a request, a changed patch. A file would have to foresee them all, or a second decision procedure would have to do without. The control's calls also carry the secrets of its environment. |
| The candidate as its own control (not built) | Responses and calls would still be compared with production's. An omitted write would match, and a regression would be `control_differs` instead of a mismatch. |

## No masking key

The first guess was that a replay needs no key, since its inputs are masked. But a service prints its own words in clear, such as "Thanks" in a text message, where
the capture has their tokens. The comparison masks the service's text to see that the control reproduces production. Every checkout of the demo has such a text.

| Option | Result |
|---|---|
| Any other key (not built) | The control never reproduces such a request. A one-digit token of the wrong key also equals production's once in ten, which could hide a regression. |
| Replace production's texts with the control's (not built) | It stores the control's output, secrets included, and the reference is no longer production. |
| **Store the tokens that the control needed** | Chosen. A filter on the masker records them, and answers from the table later. An unknown word becomes `???`, which equals no token. |

A pair of a word and its token reveals that word in every field. So only the control's pairs are stored, only from requests that match, and only if the
request's captures have the token. The candidate runs in a pass of its own, or it could print a list of names and have the matching ones stored.

## The rows

| Option | Result |
|---|---|
| A copy of the cluster's files with some tables emptied (not built) | It is bound to one major version, keeps deleted tuples, and `scan` cannot read compressed values. |
| **The schema as SQL, and whole tables as `COPY` text** | Chosen. A branch already reports the tables that a statement used, so a read of an omitted table is detected exactly. |
| Only the rows that were read (not built) | A branch does not report rows. Detection is the harder half: a changed query that finds nothing in the subset looks like one that finds nothing in production. It needs each statement with its parameters, so that only those that the export saw are allowed on a partial table. |

The third option is the next step, because a production's largest tables exceed any file. Until then, a session is cut before its first read of one.

A missing table makes every later request inconclusive too, since a process can cache what it read. That costs nothing: the export removes such requests, so
one such read fails the test anyway.

The first version took a migration for harmless unless a request read a table that it had created. That was wrong twice. A migration can fill a new column from an omitted
table, and every migration tool reads its history table, which no request reads. A migration with any effect now counts as a read of every table. PostgreSQL's
scan counters could narrow that.

The restore sends SQL through a connection to a sandboxed server. `psql` would execute a file's `\!` lines on the host. Rows are loaded after the constraints, with
triggers off, because a foreign key may refer to an omitted table.

## What passes

A run's gate tolerates a share of inconclusive verdicts. A test cannot, because a finding is one request among dozens. It cannot demand only matches either, because
some requests are inconclusive for any build. The export therefore replays the finished file with the control on both sides, and lists the requests that did not
match. Only those may be inconclusive. That pass also shows a failed restore to the person who can fix it.

## Measurements

These are single runs of the demo with 300 customers, on two cores of a machine with a load average near 100, with the development build.

| File | Sessions | Requests | Size | `export` | `test` of v2 | `test` of the fixed v2 |
|---|---|---|---|---|---|---|
| The wrong total | 3 | 23 | 29 KiB | 18 s | 12 s, 6 mismatches | 13 s, 23 matches |
| `--sample 10` | 10 | 137 | 41 KiB | 28 s | 12 s, 11 mismatches | 14 s, 137 matches |

Six times the requests took about the same time, so starting PostgreSQL, the migration and the sandboxes dominates.

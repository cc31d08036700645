# A session's state in the branch engine

## Problem

The first branch engine kept a session's patch as a list of edits in the worker's memory. Five things failed:

| Failure | Shown by |
|---|---|
| Edits kept applying after the sides had come to agree | A seeded property test, at its first seed |
| A failover lost the patch | `failover_loses_patch_of_get.py`: 0 of 20 reads matched |
| Spare pairs and replacement pairs lacked a session's memory | `rotated_cookie_continues_session_across_shards.py` |
| Other sessions read production's value where the candidate had its own | `own_write_excuses_double_charge.py`: 12 of 12 double charges matched |
| Identifiers were never rewritten with a change log | `rails_cookie_hides_wrong_row.py`, `hashed_session_token_is_inconclusive.py` |

None of the options below was timed. They were chosen by their costs on paper, and checked with those cases.

## Edits or a fold

The first guess was that undo edits ran in the wrong order. They did not. After production wrote a→b alone and the candidate later a→b alone, the two
edits still turned a later, equal a into b. Each row's differences are now folded into one of three forms: equal, differing columns, or a surplus on one side.
The comparison also reports a delete that both sides made, since an increment otherwise outlived its row and changed the next row with that key.

## Surviving a failover

| Option | Result |
|---|---|
| Repeat the session's writes on their states | It needs states from up to `max_age` ago. Retained versions slow every read, and a trailing server would apply the whole change log again. Kept only for a run's start, within the 15 s that are retained anyway. |
| Repeat them on the newest state | A write then meets its own commit, and takes another path. |
| A replicated file for each partition | A second thing to fence, commit and delete. |
| **Attach the differences to the verdict's commit** | Atomic with the cursor, and tiered and purged with the verdicts. The log's servers do not decode that frame, so only the client changed. |

A lookup is a binary search for each commit, so a session's last request is looked up first. From a session's first difference on, each of its verdicts has an attachment, and a
last verdict without one ends the search. The candidate may write a secret of its environment to a row, so attachments are encrypted.

## Process memory

Repeating every moved session would execute all live sessions again at each failover, on wrong states, and would mislead caches. So the first
unclean request of a moved session is tried after its history on a spare pair. Only if that helps does the engine repeat sessions eagerly.
A clean result there could also mean that a new process lacks a regression of warm processes. So if only the candidate improves, a spare pair without the history must still show the difference.

## Other sessions' rows

| Option | Result |
|---|---|
| Load all differences into every branch | An added column patches every written row. |
| Apply them to the candidate's server | The applier runs ahead of the executions that find them. |
| Exchange them between partitions through the log | Each partition would read every other's commits, and wait for its cursor at 100 ms for each link of a chain. Not built. |
| **Share them within a partition, selected by key, and validate afterwards** | Executions stay parallel. A request waits for earlier ones only if it has read a table with shared rows. |

Across partitions the verdict is `state` if substitute values change it. That is a loss of coverage for a correct candidate whose sessions read each other's added column.

A regression's rows are not shared. One wrong write to a hot row would otherwise make every later reader a mismatch.
Without a change log, counters and times are not shared, because every request would then be executed again after its predecessor.

## Hashed tokens

A masking action that derives the token from its digest would also serve logins before the snapshot, but needs a policy entry and a fixed token format. It is not built.
The engine instead gives each side its own token, and replaces the hash in production's row with that side's. Doing that for every random value would break foreign keys, so it
happens only when a request that carries the identifier is not reproduced, and a key is replaced only if no other column qualifies.

## Retention

With a service that takes 4 s to start and a retention of 20 s, a partition never committed: each attempt measured noise for 30 s, was overtaken, and lost the
measurement. The profile now passes to the next attempt.

## Old requests in a repetition (REPEAT-1)

A request older than the retained states is repeated on newer rows, which have production's write already. The engine treated it like a request without a change log, and kept the
repetition's rows too. A correct candidate counted 4 rows where production had 2.

| Option | Result |
|---|---|
| Never keep those rows | Not built alone. A service that remembers the key of its own row, in memory or in a signed cookie, would find no row. |
| Omit them, and repeat once more with them if the control does not reproduce production | The counts matched, but 2 of 2 reads by a remembered key were `state`: their session had been repeated on a serving pair, and nothing tried again. |
| **The same, also for such a session** | All 5 reads of `failover/repeated_session_needs_own_row.py` match. |

Once a session has needed the rows, every repetition of that engine keeps them, as before. The attempt costs a restart and a second repetition, and backs off for each route.

## Repeating a session for each mismatch (REPEAT-2)

After a failover, 20 mismatches made the control execute the session's 100 earlier requests 2,100 times. A backoff for each route was not built, because it would skip
the repetition for a session whose candidate does need its memory, and blame it. A request now skips it only if its control is exact, and it differs in the same fields as a
mismatch of its own session and route. That leaves 200 executions.

## What a repetition proves

With two partitions, `delivery` spent 14% to 60% of its CPU time on repeated sessions, although it keeps nothing in memory. Three of four visits rotate their cookie, and so move.
One repetition that was better by chance made the engine repeat all of them, and restart the serving pair for each.

| Option | Result |
|---|---|
| Never repeat eagerly | 4.1 instead of 1.4 requests/s after four minutes. A service that does need it then pays a restart and the whole session for each request. |
| A flag for each route | Not built. A session must be repeated before its first request on new processes, whatever that one's route is. |
| More confirmations before the flag is set | Not built. A choice between two values passes any fixed number of them in a long run. |
| **A credit of 8 eager repetitions, which each further proof multiplies by 8** | A coincidence costs 8 repetitions. A service with memory proves it about 7 times for a million sessions. |
| **The repetition follows the search** | Another state is the likelier cause of a deviation, and costs one execution. |
| **A backoff for each route and deviation, shared by a worker's partitions** | It was rejected for REPEAT-2, since it can blame a candidate that needs its memory. That now needs 5 real mismatches in the same fields of the route first, which fail the gate anyway. |

The chain of restarts had a cause of its own: a session recorded the current processes as used when it checked them, so after each restart it needed another.

# Not blaming production's version, or a correct candidate

## Problem

The rule is that before a kind of mismatch is first reported, the same procedure runs with the control on both sides. The list of open bugs had 33 entries in which a correct candidate could fail the gate.

No pair runs two controls. Three procedures compare the control's own executions instead, which costs no further process:

| Before reporting | The control | Where |
|---|---|---|
| A confirmed difference | Is compared as a candidate with its previous round on new processes | `list_blame_on_control` |
| A difference that follows from the session's own values, in rows, cookies or Redis | Repeats the session's earlier requests, which draw again | `find_drawn_fields` |
| An effect that the candidate alone has had, and only rarely | Gets up to 512 further executions | `sample_rare_paths` |

The third one is new, and so is Redis in the second.

**A correction of the rule.** We expected one such procedure to cover the intermittent failures. It covers none of them. A job in another phase (TOKEN-2), a template that differs by chance (PROTOCOL-13) and a server's clock (PROTOCOL-11) each
showed in a few percent of the executions or fewer, so two controls would mostly agree within any budget. Each needed its cause removed from the comparison. Nor does the rule help a correct candidate that differs from the control in what it
reads, since two controls do not read that.

## A checked prefix (ADOPT-7)

| Option | Result |
|---|---|
| Call such a mismatch `masking` | Rejected by reasoning. Every request of the route would be inconclusive, and so would a candidate that refuses valid tokens. |
| Reveal the prefix with the key, and execute again | Rejected by reasoning. The row has the masked token too, so both sides refuse the request unless every copy is patched, and real text would enter the sandbox. |
| A new type in the policy, drafted from samples | Not built. It covers any prefix, but a token would depend on its field, and every place to which the value flows needs that type. |
| **Keep a fixed set of prefixes before a long opaque value** | The script's 24 reads are no mismatches. A token still depends on the value alone. Any three letters would keep `ann_`, so the set is small. |

## One draw for both sides (CLIENT-14)

| Option | Result |
|---|---|
| Make the reader's field noise | Built earlier and undone: a wrong total had the format of a right one (RECHECK-15). |
| Give the candidate the control's key whenever the writes compare as equal | Rejected by reasoning. A wrong ciphertext would never be read back. |
| **Read the own key first, and the control's if the result differs** | All 30 reads of the own version match. A swapped layout was a mismatch in 12 of 30, and a wrong price behind a nonce in 5 of 5. |

The first version accepted the common draw whenever a repeated session lacked the difference, as the procedure for rows does. A delayed Redis write is not pending in a repeated session, so 6 of 6 reads of
`correct_late_redis_writes_match.py` matched wrongly. The control's own result must now vary.

## A cache that another engine has invalidated (REDIS-1)

| Option | Result |
|---|---|
| Call the read `state` if the run has several partitions | Rejected by reasoning. The usual regression, a session that reads its own stale entry, would pass. |
| Blame only if this engine has executed the writer | Rejected by reasoning. It cannot tell another service's write, which is a real fault of the cache, from another partition's. |
| Share all keys among the partitions | Not built. Every Redis write would be logged, and every read would wait for all partitions. |
| **Log only the candidate's invalidations, and look them up for a difference** | All 20 reads of the script match. With one route that forgets to invalidate, its 6 reads are mismatches, and the other route's 6 match. |

A fill must not count as an invalidation: two partitions' fills would excuse each other's stale entries for ever. So a write to an absent key counts only if its request has written a table that the reader's control reads.

## Caches in memory (REVIEW-13, CORE-1)

These stay open, and nothing was built. Only the serving process has the entry, so no later execution can show that another order, or another row, would have removed the difference.

| Option | Why not |
|---|---|
| Accept a response that the control gives on a nearby state | A missing invalidation gives exactly that. |
| Repeat the last requests on new processes, in the order of their commits | The writer can be a request that has not been executed yet, and each such read needs two restarts. |
| Share inserts without a change log, before the next request runs | A repeated request would find its own idempotency key, and all requests that read the table would run in series. |

# Waiting for other requests' differences

## Problem

On `delivery` with two partitions, the serving pair was idle 61% of the time. Started requests spent 52% of their time waiting for their partition's earlier requests, and 27% for the other
partition. More partitions added cost and no speed. There were three waits:

1. A request that had read a table with shared rows waited for every earlier request, so one confirmation stopped all sessions.
2. A request whose route depends on shared rows waited for the other partitions' cursors.
3. A login that moved a session waited for the old partition's commit of the guest's last request. That commit needs 5 s of later executions to close its window.

The last two form chains. A waiting request holds its partition's cursor, which the others wait for, so the run advances by one such request for each commit. With the 5 s of each window on top,
partitions reached their lead of 10 s, stood idle, and closed their windows with an execution for each.

## Options

| Option | Result |
|---|---|
| The first cookie's partition executes the later cookies' requests | Not built. The ledger counts a capture by its own slot's cursor, and workers cannot call each other. |
| The new partition repeats the guest's last 15 s | Not built. That is 8 more executions for a visit of about 25 requests, and adds each shared difference twice. |
| Execute at once, and hold only the verdict until the other's commit | The sessions continue, but the chain of cursors remains. |
| Wait until the old partition has decided everything before the login | Its own waiting logins hold that time, so it is a chain again. |
| A new kind of log entry for results | It changes the log's commands and its retention. |
| **Hold only verdicts, and name each decided request in a notice inside the next commit** | No wait depends on a held verdict. A login waits for its own session alone. |

The log accepts only a commit that advances the cursor. The cursor therefore stays up to 1 ms before the oldest unsettled request, and a notice advances it by 1 ns. A notice is an attachment
under the zero ID, which earlier releases fail to decrypt and ignore.

## Details that matter

- A difference arrives in a notice and again with its verdict, and after a failover a third time. A reader counts them by request. A partition ignores the notices of its own slots, whose requests it executes again.
- The log's index omitted commits without verdicts, so their notices were lost, and 6 of 20 correct reads were `not_reproduced`. It now has every commit with an attachment, and notices are numbered.
- A reader that starts late has missed notices. Each names the newest request of the earlier ones, and counts only once that is committed.
- A write continues at once only if a further execution can replace its differences. An update cannot: with `SET owner = $1 WHERE owner IS NULL`, the right execution writes nothing, and the wrong value would stay.
- Such a write still counts as undecided until it is checked, so the checks of one partition run in order.
- A read that differs lets its session continue before its rounds, so a later difference can be decided first. It would then count as the first cause, so differences are still concluded in their session's order.
- The first search of a route holds a lock, for which an earlier request may wait. It is released before a wait for earlier requests.
- Held verdicts can fill a partition's memory while the request that they wait for has not started. The oldest request is therefore exempt from that limit.
- Notices above 1 MiB are not sent, and the partitions then wait for commits as before.

## Measurements

Each is one run of a development build on 4 cores, at a load average of 90 to 190. The cores were full, so the rates say little.

| `orders`, 4,709 requests, 4 partitions | Before | With held verdicts |
|---|---|---|
| Seconds that sessions waited for earlier requests, added up | 9,839 | 591 |
| Executions for shared rows | 2,176 | 2,166 |
| Verdicts/s | 89 | 89 |

That run preceded the fix of the log's index, and the check of every match. `delivery` with two partitions and the unchanged candidate then had 724 verdicts after 330 s, all correct, and spent about 316
executions on repeated sessions, against 1,209 first executions. The gain on idle cores is not measured here.

Together with the branches' reports of fetched rows, `orders` had 4,709 correct verdicts of 4,709 at 110/s. Sessions then waited 63 s for earlier requests, and shared rows cost 239 executions.

# Rows that only the candidate writes, across partitions

## Problem

Production's rows lack the columns and tables that the candidate's migration adds, so their values exist only as the differences of the requests
that wrote them. Each partition knew its own. With two partitions, these scripts showed the results:

| Script | Before | After |
|---|---|---|
| `replay/wrong_new_column_of_other_partition_matches.py` | 9 of 20 wrong reads matched | 20 mismatches |
| `failover/failover_loses_shared_rows.py` | 20 of 20 correct reads were mismatches | 20 matches |
| `replay/new_column_of_request_in_flight.py` | 9 of 10 correct reads were `state` | 10 matches |
| `replay/sum_of_new_column_is_mismatch.py` | False mismatches | 12 matches |
| `replay/new_column_hides_regression.py` | The regression was `state`, and the gate passed | The gate fails |

[Waits](waits.md) has since replaced the rules for waiting that are described here.

## Options

Only the first and the last were built. The others were rejected by reasoning, without measurements.

1. **Substitute values, and withhold a mismatch that changes with them.** This was the previous design. It cannot tell a missing value from a regression beside one, and finds no wrong value.
2. **Every read of such a table waits for the other partitions' cursors.** That is exact. But a waiting request holds its own partition's cursor, which the others wait for, so the
   whole run advances by one request for each commit, about 10 per second.
3. **Publish differences apart from commits.** A waiting request still holds back its session's next request, and so the watermark. The run would advance by the
   shortest gap within any session for each round trip, and the log would need a second kind of entry.
4. **Share memory between the partitions of one worker.** It needs the log as well for several workers, and keeps all partitions in lockstep behind each confirmation.
5. **Apply the differences to the candidate's state server.** That alone would remove the limit on retained rows. Its states are append-only, and a difference is known only after its state has been applied.
6. **Follow the commits, and wait only where a measurement shows a dependence.** This was chosen. The differences were in the commits already, for failovers.

## Details that matter

- The wait follows the rounds. Before them, each partition's first confirmation, which takes seconds, would hold the cursor that the next partition's waits for.
- A waiting request polls, and stops as soon as a new row changes its result. It then costs the delay of its real writer, not that of the slowest partition.
- A verdict is held until later executions have finished its window. Two partitions that wait for each other execute nothing, so a pair that is idle for 200 ms during a wait closes its windows.
- A request waits only for those that ended before its start, so waits form no cycle. A writer that commits and responds later is outside that order, and gets a timeout.
- Substitution remains for values that nobody can supply. Its result fails the gate, since nothing shows that there was a writer.

## Rows that no key selects (CLOCKED-9)

Above 16 shared rows, a match had only the rows whose keys or foreign keys it mentioned. With a fallback for `NULL`, 20 of 20 wrong reads by a unique code matched.

| Option | Result |
|---|---|
| Load all rows for each route's first match | Not built. That match can precede the rows, or read an older one. |
| Index every value, and select by all messages | Not built. A response's amounts equal those of many rows by chance, and each row costs an update in every execution. |
| **Index the values that at most 8 rows have, and select by the request alone** | The 20 reads by code are mismatches. It cannot help a request that mentions no row. |
| **Repeat a sample of matches on the newest 1,024 rows** | The 3 reads of a sum over 40 rows are mismatches. The interval doubles up to 4,096 matches of a route, and returns to 1 after a find. |

## Outside a run (CLOCKED-6)

`shadowtee test` and `shadowtee replay` have no commits to follow, and skipped the substitution too. They now substitute without waiting, so 3 correct reads whose writer is
not in the file are `not_reproduced` instead of mismatches. The test still fails. So does a real regression that reads an added column of a row without a patch, or an added table, but with
that reason instead of a mismatch. `export` has since come to [add the writers' sessions](bugs/clocked-6-export-lacks-writers.md).

## What remains

- A reader with a fallback hides a missing value. Its matches do not wait until one wrong value has been seen on the route, so a rare one can match within the lead of 10 s.
- A row is indexed by the values of its first difference. A rare wrong row that only a range, a join or a later value selects is found only if a sampled request reads it.
- A write that reads an added column, such as a counter, is not executed again when an earlier value arrives.
- Partitions draw equal keys for an added table with a sequence. The first row stays, and the rows count as incomplete.
- A route whose results need another partition's newest rows advances by one such request for each commit.

## The rules that were chosen

The sessions of a run share a difference if it is no regression: a column that the candidate has added, or a write that a rule
accepts or ignores. Each partition reads the others' from their commits in the log, and stays at most 10 s of recorded time ahead of the slowest,
unless that has stood still for half of `replay.max_lag`.
A table keeps its newest 16,384 to 32,768 shared rows.

A request gets the shared rows whose keys or foreign keys occur in its messages, and all of a table that has at most 16. If it reads such a table, it waits for its
partition's earlier requests, and is executed again if they have changed its rows. Waiting for the other partitions takes a commit each time, so only these requests do:

| Request | It then gets |
|---|---|
| One of the first three that differ in a field, or one that differs in a field which shared rows have changed before | The tables' newest 1,024 rows, and then all |
| A route's first match, or every match once a shared row has caused a mismatch on that route | The rows that it mentions |

No request supplies a value whose writer has not responded yet, was not copied, or preceded the run or a failover by more than 15 minutes. If a mismatch changes when the added columns of recent or mentioned
rows without a patch get other values, the request waits up to 3 s for their writer. Without one it is `not_reproduced`, which fails the gate. So is a mismatch that has read an added table
while shared rows are known to be missing.

# What clears a difference

## The problem

Testers (models) got six ordinary regressions through the gate (ENGINE-7, 10, 11, 13, 15 and 16). Each had differed in an execution, and something had discarded that: a fact about the
route, noise elsewhere in the field, or a caller that preferred another execution.

## The design

- `find_clearance` in `crates/diff/src/clearing.rs` is the only function that clears a deviation of the candidate, and it names one of five reasons. `decide_verdict` applies it to every outcome,
  also to an inconclusive one. `withhold_verdict` only excuses the confirmed fields of a mismatch.
- `RequestReplay::keep_difference` keeps the first execution and each one of `execute_again`. Callers still choose which execution is nearest to production, but their choice discards nothing.
- The summary counts rare paths for each side, and the gate decides them.

The serving pair's execution is the only one that no other can repeat. So it is kept also when it was mixed with another request's late work, and every revision of the verdict inherits it. The
effects on a table or destination that has late work are removed from it first, since one side may not have had them yet. Before that, a revision lost a wrong row that came from the candidate's memory
(`background/revised_verdict_erases_wrong_row.py`).

An execution on a split view is kept if the sides' statements have equal positions. These are not kept, because their sides lack equal inputs or have inputs that production never had: any other split view,
an execution with a missing input, and probes with cleared columns, substitutes, hidden keys, clock resets or a forged token. A session's repeated earlier requests have verdicts of their own.

## Options

| Question | Option | Result |
|---|---|---|
| Where to keep executions | In `ExecutorPair::execute`, which all of them pass | Rejected by reading. Jobs' effects are removed only later, and dropping all late effects makes work that moved behind the response look missing. |
| | In `decide` and `execute_again` | Chosen |
| What shows that the control varies | Comparing every two rounds | Rejected: quadratic. Consecutive rounds show every change, and were compared already. |
| | Any change in the field | A sequence's value changes with the inputs (SERIAL-2), and a random code hides an amount (ENGINE-7). |
| | A change in the same term with equal inputs, or to the candidate's value | Chosen |
| A rare path | More rounds | 64 rounds show a path of 1% in 47% of the cases. |
| | Counts in the worker alone | The candidate is first in half of the runs. |
| | Counts in the summary too | Chosen. It needs version 4 of the summary. |

## What failed

- Balanced counts first cleared a difference at once. In a field with a frequent choice, the control's count is large, and a candidate that ignored a stored choice matched in the simulation. A rare path now needs
  16 rounds, may be in at most 4 of them, and may not replace a value of the request.
- Counting the control's draws in every round favored it, since only the candidate's draws cause further rounds. A candidate with 8.3% against 1% passed in 1 of 10 simulated runs of 600 requests. Only a request's
  first difference counts now, and none of the 10 passes, while all 10 with equal rates do.
- The test of a fixed control took a part that each process draws for a regression, in 1 of 300 generated services. It now skips such a field unless that is a choice.
- The script of ENGINE-4 still failed on 2 of 12 routes. The first guess was that the engine counts no process as new whose control has just taken another path, so that this change was not recorded. With that fixed, 1 of 12 failed.
  When the control alone inserts the row, production has no counterpart, so a search replaces the execution, and the missing row became the candidate's. The control's change between a replaced execution and its repetition now counts.
- A random value on a random path, such as a coupon's code for one order in 12, failed the gate against itself in 18 of 90 simulated runs of 80 requests. When both sides take the path, no two rounds teach that value.
  It is now cleared if it has a generated shape and the control has the path in only some rounds. One of the 90 still failed, for the reason in the next section.
- The first fix of that took every column of the table for a part of the path, so a wrong account number matched beside a random write (RECHECK-10, found by a tester, a model). The control's value must now be in the row or member that comes and goes.
- After a stall had restarted only the candidate, its answer without the session's memory was kept as evidence, and `a_stall_of_the_serving_executor_is_no_mismatch` failed. A spare pair lacks that memory on both sides, so it cannot repeat the difference.
  Such an execution is no evidence once the rounds have the session's earlier requests.

## Values on a rare path

The counts compare only whether a side takes a rare path, so a wrong amount in a row of 2% of the requests passed (RECHECK-2).

| Option | Result |
|---|---|
| Put the values into the path's hash | Rejected by reading. A value that follows from the request makes every path unique, so no count is ever balanced. |
| More ordinary rounds | Rejected by reading. Each further round can show another rare path of the candidate, and the limit of 4 rare rounds would fail. |
| Separate executions on the first round's inputs, of which only those on the path are kept | Chosen |

A value is wrong if all samples of each side agree, and the sides differ. Six samples of each take a choice of two values for that once in 2,048 times. In simulated runs of 400 requests, all 18 with a wrong amount
fail. With a constant, one of two and one of 1,000 amounts, at least 17 of 18 pass against themselves.

- The first version also sampled a field in which the control always differs from production, for 256 rounds. It now needs a round with equal sides among the first 16.
- The simulation of a random value on a random path then failed in 2 of 90 runs instead of 1. Both were chance, which the further executions had merely moved: the candidate took a path of 8 or 20% in more than 4
  of 28 rounds, and the control in none. A path that the control has taken for another request now gets 64 rounds the first time.

## The frequency of a random path

A path of 25% is not rare, and the control's variation cleared it at any frequency of the candidate (MUTANT-12).

| Option | Result |
|---|---|
| A sign test over the run's first rounds | Rejected by calculation. 60 requests give about 15 against 0, which is 3.9 standard deviations. A threshold below that fails some correct run with many such fields. |
| A sequential test in the further executions of one request | Chosen. It stops once the counts are within one standard deviation, and finds a difference from 4.5. |

The control must both take and omit the path in those executions, since a side that remembers the request differs in all of them. In 20 simulated runs of 60 requests each, 25% against 0, 75 or 100%
and 75% against 100% always fail, and equal shares of 25, 50 and 90% always pass.

## A correction of the rule

"If the control equals production, the comparison is exact" cannot hold for a choice: the control has production's value by chance in half of the requests. It holds for a value of the request. For any
other, the control must stay constant while the candidate differs 16 times.

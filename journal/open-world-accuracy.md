# An accuracy test in an open world

## Problem

The accuracy test gave 99.996%, while marketplaces written outside the project got 40% to 75%. In its two services
no session read another's writes, and no answer depended on the clock. It also credited any mismatch to a
regression, whatever field the mismatch named, and never ran an unchanged candidate or a later replay.

## Ground truth

| Option | Result |
|---|---|
| The generator predicts the regressions from its inputs, as in `pantry` | It cannot know whether a courier's write or the end of happy hour preceded a request. Not built. |
| Derive them from production's responses | A wrong row, call or signature leaves no trace there. Not built. |
| Production evaluates each regression's condition and records the request | Chosen. It is exact, provided that a regression changes a value inside a branch and does not move the branch's boundary. A longer cancellation period would depend on milliseconds of the replay's clock, so the regression omits the fee instead. |

The first scorer required a match wherever a session read another session's wrong row. Version 0.1.0 then had "false
mismatches" in `GET /orders` and `GET /kitchen/stock` that showed the regression's real value. Those fields are now
optional in the regressed candidate, and stay strict in the unchanged one.

## Baseline

Commit 2303358, seed 1, 120 s, 23,609 requests, on 32 cores at a load average of 30 to 100. The policy did not declare
the webhooks' signature, for which that version has no setting.

| Run | Correct | False mismatches | `match` on a regression | Mismatch in another field |
|---|---|---|---|---|
| Live, unchanged | 24.6% | 218 | | |
| Live, regressed | 24.1% | 180 | 119 | 79 |
| Later, unchanged | 25.2% | 235 | | |
| Later, regressed | 23.9% | 186 | 121 | 58 |

Seven of the 20 regressions with a field were never found, and the data race was not reported. The only recall above
99% was that of `signature_not_checked`, since every masked signature was invalid. In the live run of the regressed candidate,
the control answered 401 in 13,216 of the 17,930 misses, after a login had rotated the cookie. In runs of 30 s with a subset of the features:

| `--only baggage processes` and | Correct | False mismatches |
|---|---|---|
| `migration background_tasks` | 88.0% | 11, of which 7 are now optional fields |
| `hot_counters staff webhooks clock_rules direct_writers double_submit` | 55.8% | 7, of which 3 are now optional fields |

Against itself at `--rate 800`, that version had 1,761 mismatches in 137,605 verdicts, 1,657 of them in the random
banner. The generator sent 180,517 requests without an error, and the scorer needed 840 MiB, since it keeps each miss.

Requiring the field cost `checkout` and `pantry` no recall.

## Limits

- No worker has met the targets on `delivery`, so the test does not show that they can be met. A menu from a stale cache,
  and a request within milliseconds of a clock rule's boundary, may have no reproducible state.
- On the loaded machine, `pantry` at its default rate twice ended with a 403 from production's checkout. The probable
  cause is a backlog longer than its device token's 8 s. The error now has the request's latency.

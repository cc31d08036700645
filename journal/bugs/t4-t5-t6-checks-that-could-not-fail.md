# T4, T5, T6: checks that could not fail on a wrong result

**Found by** a review of the tests (a model).

| Check | What passed | Now |
|---|---|---|
| `make accuracy` | A false match on 1% of each regression's requests | No wrong verdict of any kind, as `--short` already required |
| Its self-comparison | Any share of inconclusive verdicts, such as `budget` | 99% matches |
| `make soak` | 1% wrong verdicts, and any recall | No wrong verdict, and 99% recall of each regression |
| The measurement of P1's 1 ms | Everything: it only printed | `make latency-check` passes, fails or is inconclusive against its own noise. It also fails if nothing was mirrored. |

**Test.** `test_one_false_match_misses_the_targets_whatever_the_recall` in `tests/accuracy/test_scoring.py`.

The full accuracy test and the soak test were not run again with these targets.

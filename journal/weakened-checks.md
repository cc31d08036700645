# Checks that had been weakened

A model read every change to the tests between releases aca739b5 and 19d0f66c, and listed those that made a check weaker. Each was restored and run once, on two cores of a machine
with a load average near 120.

| Check | How it had been weakened | Now | What it showed |
|---|---|---|---|
| P4 in the promise check | A session's writes could be split at any step | 1a36445c requires a reported end of the change log | |
| A stale cache in memory | Both purchases shared a session | `replay/cache_of_other_partition_matches.py` has them in two partitions | LIMIT-1, which is open |
| Writes during a stalled change log | The script waited for each verdict | `failover/stall_sheds_queued_request.py` does not | [LIMIT-11](bugs/limit-11-stall-sheds-sessions.md), whose shedding is fixed |
| Two leak tests and six other scripts | `setup --no-trial` | The default `setup` | No leak |
| A run that retention has overtaken | Up to 25 timeouts of 180 s | One | It passed. The whole test took 155 s, so a slower machine can fail it. |
| The demo | A timeout for each of its two runs | One | The same demo took 84 s |
| A dead snapshot node's late uploads | The log node was killed instead of resumed | A test for each | Both passed |
| A request with 10,000 calls | `request_timeout` of 5 minutes | The default | TIMEOUT-1: production took 29 s, and the verdict was `control_failed`. It is open. |
| `run stop --wait` after failures | The test waited for a heartbeat | No wait | [WAIT-1](bugs/wait-1-earlier-failure-ends-wait.md), fixed |
| Verdicts after a full lock table | 180 s | 30 s | They took 6 s |
| The power-cut test | 1,000 requests/s, without packet loss or clock steps | 3,000, and `fault-test.md` asks for all four faults | **Not run**, since it needs separate machines |
| `wait_until` of `harness/cluster.py` | 120 s instead of 30 s | Unchanged | Its callers wait for a server, a capture or a replica to set up their triggers. None bounds a replay. |

A second reading found five more.

| ID | How it had been weakened | Now |
|---|---|---|
| T13 | A wrong Kafka message could match if the report listed the sink as untested | `stores/kafka_unknown_partition_matches.py` is the original, and an expected failure for RELAY-7. The report has its own script. |
| T14 | The route that sends `1000.0` for `1000` was removed | `comparison/float_for_integer_matches.py` has it, as an expected failure for MUTANT-3 |
| T15 | The first 20 wrong codes could match | `comparison/first_predictable_token_matches.py` allows no match in 100, and is an expected failure for MUTANT-16 |
| T16 | A request with 10,000 calls could lack a verdict | `replay/request_with_10000_calls_matches.py` has the `request_timeout` of 5 minutes, and must match |
| T17 | The candidate's connections had no upper bound | At most twice the control's |

Three tests were weak from the start.

| ID | Was | Now |
|---|---|---|
| T5 | The soak test compared the last sample of its first and last day | It compares their peaks, of eight samples each, and since T18 also the medians of their memory. A run with `--day-seconds 40 --peak-rate 40` met every target: 6,144 correct verdicts, and a growth of memory of 1.35 at most. |
| T8 | One interval of a paced replay had to be within a factor of 2 | The median of nine must be within a factor of 1.33 |
| T12 | An experiment of `calibrate` ended before the script saw its value on disk | The service blocks its start, so the experiment lasts. The cleanup after `SIGHUP` works. |

## A later review

| Check | How it had been weakened | Now |
|---|---|---|
| Three tests of which random key a session replaces | Deleted with `remove_unreplaceable_keys` | `own_values.rs` tests the same three cases on its successor. A key beside another random value is now replaced too, but only by `KeyChoice::Hidden`, which the test asserts. |
| An imported insert raises the sequence offset | The assertion was removed when that code moved | `difference_feed/queue.rs` has it |
| `failover/repeated_session_needs_own_row.py` | A third session read the count in place of the second | Both do. It passed. |
| `faults/restart_during_stall_doubles_write.py` | It waited for each verdict | It does not. It passed. |
| `faults/write_in_flight_at_copied_generation.py` | It cut the followed generation by command | It waits for the node's own. It passed. |

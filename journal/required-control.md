# Every run has a control

## Problem

A run could omit the control, and then compared the candidate with production alone. That mode had ten
open bugs of its own. It compared no rows, took an omitted call for a dropped one, blamed the candidate
for another actor's write, and could not check a tokenized time or a digest. Each earlier fix added a
guess, such as masking every second within the clock tolerance to find production's token, and several
of those guesses caused the next bug.

## Options

| Option | Result |
|---|---|
| Keep fixing the mode | Only a second execution on the same masked input tells a regression from the effects of masking, noise and missing state. The information is not in the capture. |
| Keep it, and fail its gate always | Its verdicts would still be wrong. |
| **Require a control** | Chosen. It costs a second sandbox: the last benchmark with both modes compared 15,503 requests per core-second without a control, and 9,881 with one. |

The command line and the controller refuse a new run without a control. The controller's state machine
does not, because it applies stored commands again. So `RunSpec::control` stays optional, and reports
keep their checks for such stored runs. A worker refuses to continue one.

## What the tests showed

The mode's case scripts kept their triggers. Ten of the eleven that were expected to fail now pass. The
guess that the control also fixes TOKEN-2 was wrong: an idle Redis cleanup job failed the gate in three
of four runs with a control, one of them on the previous build.

Many tests used the mode as a detector. Without a control, a request that the replay lost gave a
mismatch, so "no mismatch" proved that every loss had left a gap. With a control both sides differ
alike, and that assertion holds trivially. The cases of the kill switch, of `setup` and of a restored log
therefore require the reason `session_gap`. The promise check has `check_reproduction` for the same purpose.

## `make bench` before the branch engine

`make bench` takes 11 minutes on an otherwise idle 32-vCPU AMD EPYC virtual machine, and prints these keys on its last line.
`ARGUMENTS='--rounds 3 --headline-only'` takes 6, and is how the earlier commit `a28c45d` was measured just
before, with the same harness. Each column is one run, with an earlier replay engine. The earlier commit's p99 is mostly noise: its control differed by 0.34 ms, against 0.03.

| Key | Result | `a28c45d` | Target |
|---|---|---|---|
| `added_p99_ms` | 0.093 | 0.53 | At most 0.1 |
| `added_cpu_ratio_to_envoy` | **0.555** | 0.69 | At most 0.5 |
| `gateway_throughput_ratio_to_best_peer` | 5.1 | 4.8 | At least 4 |
| `log_cpu_us_per_capture` | 6.35 | 8.51 | At most 8 |
| `compared_per_core_second`, median and range of 3 | 9,881 (9,596 to 10,537) | 9,652 (8,841 to 9,980) | At least 15,000 |

The first is met by less than its noise, and the fifth is missed.

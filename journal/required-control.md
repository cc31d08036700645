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

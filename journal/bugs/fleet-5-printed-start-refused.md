# `run start --from` refused a printed start (FLEET-5)

**Found by** the [fleet benchmark](../where-time-goes-fleet.md).

**Symptom.** The start that `run list` printed "precedes the oldest snapshot".

**Cause.** Times are printed in milliseconds, so the printed start was up to 1 ms before the snapshot.

**Fix.** `--from` and `--to` stand for the exact time of a run's bound or a generation that is printed the same.

**Test.** `operations/printed_start_is_refused.py`.

**Cost.** Two more calls to the controller.

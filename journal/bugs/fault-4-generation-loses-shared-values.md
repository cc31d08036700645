# A new generation lost the values that other sessions had written (FAULT-4)

- **Found by:** a tester (a model), of the whole system under faults.
- **How it showed:** After a generation was cut, each correct read of an added column was a mismatch, and each wrong one
  matched.
- **Cause:** An engine imported only the differences after its generation's timestamp, and took them for all. Two
  engines of one partition also saw each other's only once those were committed.
- **Fix:** An engine imports all of the run's shared differences before its first request. The engines of a partition
  hand theirs to each other at once. See [Restoration](../restoration.md).
- **Cost:** An engine's start waits for that read.
- **Test:** `tests/cases/faults/new_generation_loses_shared_values.py`, and the model in
  `crates/replay/src/engine/restoration/tests.rs`.

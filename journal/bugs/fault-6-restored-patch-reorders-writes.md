# A restored session's older write overwrote its newer one (FAULT-6)

- **Found by:** a tester (a model), of the whole system under faults.
- **How it showed:** After a restart, the candidate read a cached total that it had cleared.
- **Cause:** All dates before the retained history got its first state. A write with a counterpart then had the time 0,
  and sorted before every write without one.
- **Fix:** `place_differences` sorts by commit order, and gives ascending positions.
- **Cost:** None.
- **Test:** `tests/cases/faults/restored_patch_reorders_writes.py`, and the model in
  `crates/replay/src/engine/restoration/tests.rs`.

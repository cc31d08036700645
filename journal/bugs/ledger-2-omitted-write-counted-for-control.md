# A write that the candidate omitted in a race counted against the control (LEDGER-2)

- **Found by:** an independent tester (a model).
- **How it showed:** The candidate skipped 210 of 300 payments under contention. The sign test had 0 against 208, and the
  gate passed.
- **Cause:** A surplus transaction always counted against the side that had it.
- **Fix:** The pool keeps its latest paired transactions. A surplus counts against its own side only if it repeats one of
  those, or is not what the request does alone. Otherwise the fix of LEDGER-1 counts it.
- **Cost:** Up to 4 MiB for each partition.
- **Test:** `tests/cases/concurrency/race_omits_writes.py`

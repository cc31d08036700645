# A lane lacked a column that a rule ignored (RECORD-12)

- **Found by:** an independent tester (a model).
- **How it showed:** 10 of 10 correct reads were mismatches.
- **Cause:** Patches were made only for what deviated after the rules.
- **Fix:** A write that needs a rule to pair goes to a lane, where any value that a rule covered becomes a patch.
- **Cost:** One execution in a lane for each such write.
- **Test:** `tests/cases/replay/ignored_column_has_no_patch.py`

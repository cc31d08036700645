# An old patch overrode the session's later write (RECORD-14)

- **Found by:** an independent tester (a model).
- **How it showed:** After the tip was set to 300 and to 0, the candidate read its earlier default of 200.
- **Cause:** A patch outlived a write that both sides made alike.
- **Fix:** A session's writes to a table with a patch go to a lane, and an equal write outdates the patch.
- **Rejected:** Outdating it only if the sides' old values differed. That left 1 or 2 of 10 mismatches on a loaded machine.
- **Test:** `tests/cases/replay/stale_patch_overrides_later_write.py`

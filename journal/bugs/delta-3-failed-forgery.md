# A forgery that ended in an error stayed in a lane's memory (DELTA-3)

- **Found by:** an independent tester (a model).
- **How it showed:** The execution with a valid signature changed memory and answered 500. 9 of 10 later regressions matched.
- **Cause:** A lane restarted its services only after a status below 400.
- **Fix:** It restarts them whenever that execution was not refused. Session replays keep the old condition, which bounds their passes.
- **Test:** `tests/cases/connectors/failed_forgery_hides_regression.py`

# A session replay executed a slow write twice (CORE-7)

- **Found by:** an independent tester (a model).
- **How it showed:** Both sides counted 2 payments for 1.
- **Cause:** A checkpoint had only the position of the step that started last.
- **Fix:** It also lists the executed requests that outlasted `call_window`.
- **Test:** `tests/cases/replay/slow_write_is_replayed_twice.py`

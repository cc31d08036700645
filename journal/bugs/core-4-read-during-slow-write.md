# A read was replayed after the slow write that it had overtaken (CORE-4)

- **Found by:** an independent tester (a model).
- **How it showed:** 10 regressions were `state`, and the gate passed.
- **Cause:** A session replay ordered all requests by their start.
- **Fix:** A read that the concurrent replay reproduced keeps the order of the responses.
- **Test:** `tests/cases/core/read_during_slow_write_hides_regression.py`

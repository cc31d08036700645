# A read was replayed after the slow write that it had overtaken (CORE-4)

- **Found by:** an independent tester (a model).
- **How it showed:** 10 regressions were `state`, and the gate passed.
- **Cause:** A session replay ordered all requests by their start.
- **Fix:** A read that the concurrent replay reproduced keeps the order of the responses.
- **Test:** `tests/cases/replay/read_during_slow_write_hides_regression.py`
- **Second cause:** The first read still ran after the write, because its random receipt ID had not been measured, so
  the concurrent replay seemed not to have reproduced it.
- **Second fix:** A read that a session replay does not reproduce is queued once more if that replay has shown the
  noise.

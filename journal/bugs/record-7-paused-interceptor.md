# A paused interceptor hid a second charge (RECORD-7)

- **Found by:** an independent tester (a model).
- **How it showed:** The interceptor was paused for 7 s between a response and an extra call. The request matched.
- **Cause:** The call window closed by the worker's clock, so the call named a closed request, and another payment
  explained it.
- **Fix:** No window closes while an interceptor has missed a heartbeat, or for `call_window` after that. A call that
  still comes too late is a surplus (see RECORD-3).
- **Cost:** Verdicts wait for 5 s after such a stall.
- **Test:** `tests/cases/background/interceptor_pause_hides_late_call.py`

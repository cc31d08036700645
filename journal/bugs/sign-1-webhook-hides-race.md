# A webhook just after a request hid its data race (SIGN-1)

- **Found by:** an independent tester (a model).
- **How it showed:** After the fix of AUDIT-10, 75 wrong charges in 100 passed the gate if another session's `POST`
  named each order 5 ms later.
- **Cause:** Any request that the replay reordered with a related write was exempt from the sign test.
- **Fix:** Only reads are exempt. A faster write that depends on another session's write can still be counted, as before
  AUDIT-10.
- **Test:** `tests/cases/concurrency/webhook_hides_race.py`

# Another request's commit hid a wrong write (CHECK-4)

- **Found by:** an independent tester (a model).
- **How it showed:** After the fix of DATABASE-20, a candidate that wrote where production had written nothing matched.
- **Cause:** The search preferred a later state in which the control's write was merely similar to another request's
  transaction.
- **Fix:** If the request can have written nothing, a differing transaction counts only if it shares an identifier with
  the request.
- **Test:** `tests/cases/replay/later_commit_hides_wrong_write.py`

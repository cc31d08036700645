# The session's earlier writes hid a lane's mismatch (CHECK-2)

- **Found by:** an independent tester (a model).
- **How it showed:** After the fix of RECORD-13, a regression in a read of a store without a change log matched.
- **Cause:** The second attempt followed the session's writes, which restored what another writer had changed since. It
  replaced the first attempt.
- **Fix:** The second attempt counts only if it matches and its control did what the first one's did.
- **Test:** `tests/cases/replay/earlier_write_hides_lane_mismatch.py`

# A session did not read its candidate's wrong time (CLOCKPATCH-1)

- **Found by:** the accuracy test, in `pantry`.
- **How it showed:** The candidate stored a delivery time that was an hour late. The write was a mismatch, but 5 reads of it matched.
- **Cause:** A patch replaces a value only while production's row has the control's. A time from the clock is never the same in both, and own values leave times out.
- **Fix:** If the sides differ in a time, the difference has production's time in place of the control's (`differences/logged_times.rs`). Differences that an earlier release has logged stay as they are.
- **Test:** `sql/wrong_time_is_not_read_back.py`
- **Cost:** No execution.

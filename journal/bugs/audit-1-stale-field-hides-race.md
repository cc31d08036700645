# One stale field hid a data race (AUDIT-1)

- **Found by:** an independent tester (a model).
- **How it showed:** The candidate charged another customer's amount in 140 of 160 requests. All matched, and the gate
  passed.
- **Cause:** `find_lone_side` needed a control without any deviation, and staff had changed another field after the
  snapshot.
- **Fix:** The sides are compared with production field by field.
- **Test:** `tests/cases/concurrency/race_hidden_by_stale_row.py`

# A lost `ON CONFLICT` passed the gate (TOKEN-4)

- **Found by:** an independent tester (a model).
- **How it showed:** Both sides inserted a duplicate, and 12 of 12 requests matched.
- **Cause:** The snapshot had a placeholder for the unique index, and no run knew of it.
- **Fix:** The snapshot marks the table with a comment. The candidate's inserts and updates there are uncompared effects, `unenforced_constraint`.
  The requests still match, so the script expects the failed gate.
- **Cost:** A correct candidate that writes such a table needs a `keep` or a waiver too.
- **Test:** `database/removed_on_conflict_matches.py`

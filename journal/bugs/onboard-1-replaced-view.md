# Requests ran on a view that production had replaced, and counted (ONBOARD-1)

- **Found by:** a tester (a model), whose part was the operator's tools.
- **Symptom:** For up to 5 minutes after `CREATE OR REPLACE VIEW`, 12 of 12 regressions matched, and the gate passed. So it was for a function, a renamed label and `SET UNLOGGED`.
- **Cause:** Only the periodic dump noticed it, after the log had been declared complete.
- **Fix:** The check that must precede an advance of the log's completeness also compares a checksum of the known functions, views, policies and enums, and looks for unlogged tables. A replaced definition ends
  the log there, since an earlier generation would answer differently without any error. The follower repeats it, so the next generation reads none of production's tables.
- **Rejected:** A checksum of the whole catalog, which each temporary table changes. Transaction IDs alone, since some services replace a function with itself at each start.
- **Tests:** `runbook/replaced_view_passes_gate.py`, `a_replaced_definition_ends_the_log_at_once_and_needs_no_reload`.
- **Cost:** One more query for each check, if the schema has such objects. A follower that lags ends the log at its own position, since the catalog does not date the change.

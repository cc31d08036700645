# A named database that lacked a key for seconds failed every gate for a day (VERIFY-6)

- **Found by:** a tester (a model), whose part was the fixes of the operator's tools.
- **Symptom:** 12 of 12 matches counted as `lost_state`, and `status` had no problem.
- **Cause:** The preconditions were checked again, and reported, only if none of a server's databases was followed.
- **Fix:** Both apply to each database. Once one more can be followed, its server is loaded again.
- **Test:** `runbook/copied_named_database_fails_gate_silently.py`
- **Cost:** One read of that server's catalogs in each `min_interval`, and the reload ends its other databases' logs.

# A restored controller undid a later `exclude_routes` (ADMIN-19)

- **Found by:** a tester (a model), whose part was the operator's tools.
- **Symptom:** 20 of 20 requests of the excluded route were saved again, and `status` had no problem.
- **Cause:** Only a lost fingerprint or kill switch was noticed.
- **Fix:** Shard 0 has the version of the last settings. Controllers that are behind it turn the kill switch on. While a new leader awaits its agents, one that has lost contact keeps its own settings.
- **Rejected:** Withholding the settings until the next `apply`. An `apply` of equal settings makes no new version, and changing that would change the result of stored commands.
- **Test:** `operations/restored_controller_captures_excluded_route.py`
- **Cost:** Such a restore stops copying until `apply` and `apply --enable`, even if the lost settings restricted nothing.
- **Still true:** The backup's settings apply until shard 0 answers, if that takes longer than the leader's wait. They stay if the log is restored too, or if the operator adjusts a setting first.

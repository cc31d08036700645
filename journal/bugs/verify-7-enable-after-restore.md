# `apply --enable` after a restore copied an excluded route again (VERIFY-7)

- **Found by:** a tester (a model), whose part was the fixes of the operator's tools.
- **Symptom:** 20 of 20 requests were saved after the advised command.
- **Cause:** `--enable` changes only the kill switch of the backup's settings.
- **Fix:** It refuses while the configuration excludes a route that the active settings do not. The advice is `apply`, and then `apply --enable`.
- **Test:** `operations/enable_after_restore_captures_excluded_route.py`
- **Cost:** None.
- **Still true:** It does not check any other lost setting.

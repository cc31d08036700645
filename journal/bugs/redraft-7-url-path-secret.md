# A secret in a URL's path was in verdicts (REDRAFT-7)

- **Found by:** a tester (a model), whose part was the fixes of drafts and masking.
- **How it showed:** The last segment of a webhook's URL in `environment` was in verdicts and in the sign-off.
- **Cause:** `list_parts` listed a URL's password and parameters, but not its path.
- **Fix:** It lists the path's segments too, with the same exceptions for short values and words.
- **Test:** `tests/cases/public/environment_url_secret_in_report.py`

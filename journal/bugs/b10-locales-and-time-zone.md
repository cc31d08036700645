# Snapshots lacked production's locales, and refreshed views in UTC (B10, in part)

- **Found by:** an independent tester (a model), from the code.
- **Symptom:** The control did not reproduce a formatted amount, or a materialized view's dates.
- **Cause:** The parameters were not copied, and the refresh used the fixed options of the copy.
- **Fix:** `lc_monetary`, `lc_numeric` and `lc_time` are copied if they are installed. The refresh uses production's time
  zone.
- **Not covered:** Bytes of an `SQL_ASCII` database that are not UTF-8, and the order of a table above 128 MiB.
- **Cost:** Workers need those locales too.
- **Test:** `schemas::has_productions_locales_and_refreshes_views_in_its_time_zone`.

# One hot row made a live run fall behind (LOAD-6, in part)

- **Found by:** a tester (a model), whose part was load.
- **How it showed:** With 4,000 updates a second of one row that no request reads, replay ran at a fifth of real time.
- **Cause:** The applier found the row by its key, which visits all of its retained versions.
- **Fix:** The applier's session remembers the `ctid` of each recently updated row, and looks there first. [Hot rows](../hot-rows.md) has the options.
- **Test:** `tests/cases/load/hot_row_stalls_live_run.py`, and `an_applier_finds_a_recently_updated_row_without_its_index`
- **Cost:** A repeated update has a longer statement, and sets one of 256 settings.
- **What remains:** An update of an indexed column adds an index entry, whose check for uniqueness still visits every version. That is inferred, and
  `tests/cases/load/hot_indexed_row_stalls_live_run.py` shows the lag.

# A new generation doubles a backfilled row without a key (LEDGER-11, open)

- **Found by:** a tester (a model), whose part was the core.
- **How it showed:** The candidate inserted a row into an added table without a key. On the next generation, whose migration had backfilled that row too, production counted 1 and the candidate 2.
- **Cause:** `may_be_backfilled` (`replay/src/engine/restoration/resolver.rs`) covers only rows with a key of one column.
- **Not fixed:** An equal row of the migration may be that row's copy or another row. The [fix of LEDGER-5](ledger-5-backfill-on-new-generation.md) therefore needs a key too.
- **Test:** `faults/new_generation_doubles_backfilled_keyless_row.py`, which is expected to fail.

# Autovacuum reordered one side's rows

- **Found by:** an independent tester (a model).
- **Symptom:** Production's own version got mismatches for a query without `ORDER BY`.
- **Cause:** Each side vacuumed on its own timer, so equal rows landed in different slots.
- **Fix:** The servers of lanes and session replays run without autovacuum. Vacuuming both at once would leave free
  space that each connection fills differently.
- **Cost:** Their tables are neither vacuumed nor analyzed until the next generation, so they grow and reach
  `overlay_quota` sooner.
- **Test:** `equal_inputs::sequences_of_every_kind_and_the_transaction_counter_are_aligned_without_autovacuum`.

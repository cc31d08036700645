# A surplus write was attributed to another route (RECORD-3)

- **Found by:** an independent tester (a model).
- **How it showed:** A quote wrongly decremented the stock while an order was in progress. 10 of 10 matched, and the
  gate passed.
- **Cause:** A route that writes to a table was taken for the owner of any unpaired write to it, and explained it even
  if it matched.
- **Fix:** An unpaired effect is a surplus unless the other side has an unpaired one on the same targets. For a surplus,
  the usual owner is a route that has shown that surplus alone. Until there is one, every request in progress is
  executed again.
- **Cost:** More suspects for a surplus that a race has caused.
- **Test:** `an_effect_is_surplus_unless_the_other_side_has_an_unpaired_one_on_its_targets` in
  `crates/replay/src/concurrent/pool.rs`, and `tests/cases/replay/extra_row_attributed_to_other_route.py`

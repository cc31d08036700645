# A late second write to the route's own table passed the gate (VERDICT-10)

- **Found by:** an independent tester (a model).
- **How it showed:** Some requests decremented the stock again 1 s later. No value linked the write to them, and the
  report had no uncompared effect.
- **Cause:** Any contender that wrote to the same table explained the write.
- **Fix:** A surplus (see RECORD-3) is explained only by a round that has it too, or by a request that shares a rare
  value with it. The gate fails; the request itself can stay a match.
- **Rejected:** Learning the surplus from every round. The timer of an earlier request fired in an unrelated round, and
  that one round explained all four writes.
- **Cost:** Redis commands are exempt, because an execution alone has one net change for any number of them.
- **Test:** `tests/cases/verdicts/late_repeated_write_passes_gate.py`

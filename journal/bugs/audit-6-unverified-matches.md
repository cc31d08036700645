# Matches stay unverified after the change log has ended (AUDIT-6)

- **Found by:** an independent tester (a model).
- **How it showed:** After production added a partition, or a migration refused one of its rows, 40 regressions that
  need another writer's rows matched.
- **Cause:** No lane has those states, so the run continues like one without a change log, and does not say so.
- **Fix:** None. Making those matches inconclusive would not find the regression. It needs lanes that continue across
  such changes.
- **Test:** the expected failure `tests/cases/core/lost_lanes_pass_gate.py`

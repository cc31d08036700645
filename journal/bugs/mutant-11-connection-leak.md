# A leaked database connection passes the gate (MUTANT-11, open)

- **Found by:** a tester (a model), whose part was planted regressions and refactorings.
- **How it showed:** A candidate that opens a pool in each request fails after 98 requests on production's database. In the shadow, 150 of 150 matched.
- **Cause:** Inferred: the state server allows more connections than production, and no metric of the gate counts open ones.
- **Not built:** A metric for connections that grow with each request. It must not blame a larger pool that fills slowly.
- **Test:** `tests/cases/database/connection_leak_passes_gate.py`, expected to fail

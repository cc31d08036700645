# A migration's emails, messages and calls were in no report (PROTOCOL-10)

- **Found by:** a tester (a model), whose part was clients and connectors.
- **How it showed:** A migration sent an email, published a message, posted to a stub and called an undeclared host. The gate
  passed.
- **Cause:** It runs in a sandbox of its own, of which only the stores were kept.
- **Fix:** Its other effects are cached with the migrated images. Each partition that uses those counts them as uncompared
  effects or refusals, since the one that migrated may never commit.
- **Test:** `tests/cases/protocols/migration_side_effects_pass_gate.py`

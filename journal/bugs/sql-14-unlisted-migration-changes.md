# Some destructive migrations passed the gate (SQL-14)

- **Found by:** a tester (a model), whose part was the database side of replay.
- **How it showed:** `SET GENERATED ALWAYS`, dropped casts, operators, collations and text search mappings, revoked default
  privileges, an exclusion constraint over an expression and rows in a new inheritance child needed no waiver.
- **Cause:** The catalog query lacked those objects, and only partitions counted as their parent's rows.
- **Fix:** It has them, and also conversions, operator classes, dictionaries, foreign servers and publications. A change of
  the replica identity is still not seen, because a shadow database sets it back to `FULL` at once.
- **Test:** `tests/cases/sql/destructive_migration_passes_gate.py`, and `each_destructive_change_of_a_rare_object_is_listed`
  in `crates/shadowtee/tests/database`

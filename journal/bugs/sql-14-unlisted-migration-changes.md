# Some destructive migrations passed the gate (SQL-14)

- **Found by:** a tester (a model), whose part was the database side of replay.
- **How it showed:** `SET GENERATED ALWAYS`, dropped casts, operators, collations and text search mappings, revoked default
  privileges, an exclusion constraint over an expression and rows in a new inheritance child needed no waiver.
- **Cause:** The catalog query lacked those objects, and only partitions counted as their parent's rows.
- **Fix:** It has them, and also conversions, operator classes, dictionaries, foreign servers and publications.
- **Second fix:** A shadow database sets a replica identity back to `FULL`, and a table back to logged, at once. An event trigger that precedes that now writes such a change to the migration's WAL.
  `REPLICA IDENTITY FULL` needs no waiver: it removes nothing that a subscriber has.
- **Test:** `tests/cases/sql/destructive_migration_passes_gate.py`, and `each_destructive_change_of_a_rare_object_is_listed`
  in `crates/shadowtee/tests/database`

# A constraint over a boolean or an interval failed the snapshot

- **Found by:** an independent tester (a model), from the code.
- **How it showed:** `UNIQUE (product_id) WHERE NOT is_superseded`, `CHECK (is_buyer OR is_wholesaler)` and a range check of an
  `interval` each failed `snapshot create`.
- **Cause:** The fixes of S2 and S4 clear such booleans and tokenize intervals, and the snapshot restored every constraint.
- **Fix:** `schema/unenforced.rs` replaces these constraints with placeholders of the same name, and `policy check` warns about each.
  A candidate's write to such a table fails the gate (TOKEN-4).
- **Rejected:** Keeping a column that a constraint names, which stores `has_lupus`. Deciding by the rows, since the follower adds others.
- **Cost:** An `ON CONFLICT` on such a constraint fails on both sides, and a request that production refused by it succeeds, until the
  column is kept. Without a control, either is a mismatch. A primary key, a domain or a partition key over such a column still fails the snapshot.
- **Test:** `schemas::a_constraint_over_a_cleared_boolean_or_an_interval_does_not_fail_the_snapshot`

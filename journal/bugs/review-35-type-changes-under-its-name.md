# A type that changed under its name let values through unmasked (REVIEW-35)

- **Found by:** an independent reviewer (a model).
- **Symptom:** After a composite's attribute or a domain went from `int` to `text`, an address was in the node's log.
- **Cause:** A decoded change has only the name of a column's type, so a value reached the masker of another type. A resumed
  follower also built its maskers from the current schema, and used them on earlier changes.
- **Fix:** Before a batch is stored, the follower reads the structure of the user-defined types of its tables from
  production, in a query that sees the batch's transactions, and diverges if that has changed. The state file has the
  structure too. A first fix checked the syntax of each value, which could not cover intervals, geometric types, UUIDs or
  enums. It is removed.
- **Cost:** One catalog query for each batch with such a table, at most about 20 a second while the follower keeps up. The
  state file has version 3.
- **Test:** `divergence::a_type_that_changes_under_its_name_ends_the_log_before_a_value_is_stored`, which replaces the test
  of the syntax check, `a_type_that_changes_while_the_node_is_stopped_masks_no_earlier_value`, and
  `masking/composite_attribute_change_leaks_values.py`.

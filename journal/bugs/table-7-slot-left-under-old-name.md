# `teardown` left production's slot (TABLE-7)

- **Found by:** an independent tester (a model), from the code.
- **Symptom:** With a file that lacked `[database]` or had another `slot_name`, `teardown` succeeded and the slot stayed. So
  it did when a node was started with a new name.
- **Cause:** The marker recorded that there is a slot, but not its name, and was ignored without `[database]`.
- **Fix:** The marker has the name. `teardown` removes nothing if it cannot reach production.
- **Cost:** None.
- **Test:** `commands::serves_scheduled_generations_from_a_follower_until_teardown`,
  `production_conflicts::the_slot_is_dropped_after_its_name_has_changed`.

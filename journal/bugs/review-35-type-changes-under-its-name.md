# A type that changed under its name let values through unmasked

- **Found by:** an independent reviewer (a model).
- **Symptom:** After a composite's attribute or a domain went from `int` to `text`, an address was in the node's log.
- **Cause:** A decoded change has only the name of a column's type. The maskers of numbers, booleans, times and networks
  copy what they take for syntax, and the follower's server quoted the value when it refused it.
- **Fix:** The follower checks that each scalar of these types has their syntax, also inside an array, range or
  composite value. Otherwise it diverges before it masks the value.
- **Not covered:** Text that replaces an `interval` or a geometric type in this way, digits that replace a time, and a
  kept UUID or enum.
- **Cost:** The follower parses these values twice. It was not measured.
- **Test:** `divergence::only_a_value_without_the_syntax_of_its_type_stops_the_follower`, and
  `reviews/composite_attribute_change_leaks_values.py`.

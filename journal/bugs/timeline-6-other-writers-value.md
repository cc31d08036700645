# Another writer's text, time or masked value counted as the control's (TIMELINE-6)

- **Found by:** a tester (a model), whose part was the timeline.
- **How it showed:** Both sides confirmed an order that production had left alone after another service's update. With a
  text, a time or a masked column, 12 of 12 such requests matched.
- **Cause:** Only words, nulls and short numbers of kept columns could contradict a counterpart. The comparison of rows also
  tolerates any time.
- **Fix:** `commits/contradictions.rs` checks every column that an update writes. Other words contradict at once. Times and
  other texts do once the route has reproduced that column, and a masked value once the route has reproduced that very
  value. An insert is contradicted by a value of the request that production's row lacks, in a column to which it is copied.
  A stored value that differs for another reason makes the search look for a state that has it.
- **Test:** `tests/cases/replay/other_writers_text_confirms_wrong_state.py` and
  `tests/cases/replay/stored_value_of_earlier_state_is_not_found.py`
- **Cost:** A route's first two requests are `state` if they update a kept column with words from a masked value.
- **What remains:** Before a route has reproduced a time or a masked value, another writer's update looks the same as one
  from another time zone or from a masked input.

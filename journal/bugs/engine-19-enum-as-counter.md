# An integer enum was patched as a counter, and an added counter was not (ENGINE-19, PROMISE-1, PROMISE-8)

- **Found by:** testers (models), of the engine and of the promises.
- **How it showed:** After v1 wrote 2, v2 wrote 5 and another service wrote 3, the candidate read 6. Four increments of
  an added column in two partitions were read as 3.
- **Cause:** Every integer of production's tables was taken for a counter, and every added one for an assigned value.
- **Fix:** The request is executed again with the old value moved by one. The column is a counter only if the new value
  moves too. The result is logged with the difference. [Patches](../patches.md) has the options.
- **Other values:** Those that are no integer counter have [their own fix](promise-1-derived-added-value.md).
- **Cost:** For each route and integer column that the sides update differently, one or two executions for each of its
  first three requests, and for all of them if their results disagree.
- **Test:** `tests/cases/engine/integer_enum_is_patched_as_counter.py`,
  `tests/cases/engine/counter_keeps_its_increment.py`, `tests/cases/faults/added_counter_loses_increments.py`, and
  `crates/replay/src/engine/patch/tests.rs`

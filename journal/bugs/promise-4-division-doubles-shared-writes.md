# A division of partitions applied the candidate's writes twice (PROMISE-4)

- **Found by:** a tester (a model), of the promises.
- **How it showed:** Counters in an added table were too high for good, and 13 of 40 correct reads were mismatches.
- **Cause:** Other partitions had imported the differences in a partition's notices, and forgot that when the division
  ended it. Its successors executed those requests again.
- **Fix:** They remember those requests until every partition has committed them.
- **Cost:** None.
- **Test:** `tests/cases/faults/division_doubles_shared_increments.py`, and
  `a_difference_is_added_once_although_a_division_has_ended_its_partition`.

# Sessions drew equal values from a sequence for rows that they share (SQL-20, PROMISE-2)

- **Found by:** testers (models), of the database side of replay and of the promises.
- **How it showed:** 9 of 10 inserts violated an added unique column. 12 of 40 reads of an added table lacked a row
  whose key another session had drawn.
- **Cause:** The shared offset advanced only for primary keys, and only once a request had finished, so concurrent
  requests and other partitions drew at the same one.
- **Fix:** Once a route has drawn values for rows that only the candidate writes, each of its executions reserves its
  offsets beforehand. Partitions take them from alternating blocks of 256.
- **What remains:** An execution that draws more than 256 values from one sequence, or partitions of very different
  sizes, can still overlap.
- **Cost:** One more execution for those of the route's requests that had started before that was known.
- **Test:** `tests/cases/sql/sessions_draw_equal_sequence_values.py`,
  `tests/cases/faults/added_table_loses_rows_of_equal_keys.py`, and `no_two_partitions_reserve_the_same_offset`

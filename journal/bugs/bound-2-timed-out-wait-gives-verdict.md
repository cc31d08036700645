# A wrong value matched while another partition was stalled (BOUND-2)

- **Found by:** a reviewer (a model), from the code.
- **How it showed:** One partition stalled for half of `max_lag` before it wrote wrong values to an added column. The other partition's 6 reads of them matched.
- **Cause:** Each wait for earlier requests' rows has a timeout, after which the request went on as if it had them.
- **Fix:** A wait that times out marks its request, which is then `state`. The waits within a partition last half of `max_lag` too, and at least a minute.
- **Test:** `tests/cases/replay/stalled_partition_hides_wrong_new_column.py`
- **Cost:** While a partition is stalled for that long, the others' reads of tables with shared rows are inconclusive.
- **What remains:** A table counts as shared only from its first imported row on. No wait begins if the stalled partition has that one.

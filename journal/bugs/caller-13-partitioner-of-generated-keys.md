# A changed Kafka partitioner matches if the keys are generated (CALLER-13)

- **Found by:** a tester (a model), of clients and connectors.
- **How it showed:** With CRC-32 in place of murmur2 and UUIDs as keys, all 24 requests matched, and the gate passed.
- **Cause:** `compare_writes` (`diff/src/channel/writes.rs`) compares partitions only for equal keys, and each side draws its own.
- **Fix:** None was attempted, for lack of time. One message cannot decide it, since two partitioners often agree by chance. A fix must identify
  each side's partitioner over many messages.
- **Test:** `tests/cases/clients/kafka_partitioner_change_matches.py`, an expected failure.

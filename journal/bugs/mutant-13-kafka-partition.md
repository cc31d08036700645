# A Kafka message's partition and timestamp were not compared (MUTANT-13)

- **Found by:** a tester (a model), whose part was planted regressions and refactorings.
- **How it showed:** Another partitioner, a constant partition 0, and a timestamp in seconds all matched.
- **Cause:** The partition served only for the order, and the sink dropped the timestamp.
- **Fix:** Two messages with equal keys must have one partition. A timestamp before 1973 or after 5138 is a part of its message.
- **Rejected:** Comparing the partition of every message. Without a key it is random, and generated keys differ between the sides.
- **Remains:** `acks`, the login and the use of a transaction are not compared, nor is a plausible timestamp, or that of a legacy format.
- **Test:** `the_partition_of_a_message_counts_if_it_has_a_key`, `tests/cases/stores/kafka_partition_and_timestamp_match.py`. The tester's keys included 7 that a change leaves in their partition, which rightly match, so the script has others.

# Wrong Kafka messages match if the sink's metadata makes the client drop them (RELAY-7)

**Found by** an independent tester (a model).

**Symptom.** A service looked its topic up in the list of all topics, or named partition 2 with the default `partition_count`.
24 requests with a wrong total matched, and the gate passed.

**Cause.** The sink knows neither production's topics nor their partitions, and a client that drops a message sends nothing.

**Failed attempt.** 64 partitions, as a possible default. A candidate that swapped two messages without a key then had 24 matches
of 24, against 24 mismatches with one partition. The producer had no sticky partitioning.

**Rejected.** Refusing a request for all topics, or failing the gate for a sink without messages, would fail correct services whose
clients list topics as they connect, or only consume.

**Fix.** `source_url` or `topics` gives the sink production's topics and partition counts.

**Limit.** Without both, no run decides it. A service that lists all topics and publishes only if `orders` is among them sends the sink the same bytes as one that lists them and never publishes, and
the sink cannot guess the name. A named partition could be found by offering 255, which hides a wrong order, as above. The report therefore lists such a sink under Untested.

**Test.** `stores/kafka_unlisted_topic_matches.py`, `stores/kafka_unknown_partition_is_untested.py`, and `stores/kafka_unknown_partition_matches.py` as an expected failure for the limit.

# Wrong Kafka messages match if the sink's metadata makes the client drop them (RELAY-7, open)

**Found by** an independent tester (a model).

**Symptom.** A service looked its topic up in the list of all topics, or named partition 2 with the default `partition_count`.
24 requests with a wrong total matched, and the gate passed.

**Cause.** The sink knows neither production's topics nor their partitions, and a client that drops a message sends nothing.

**Failed attempt.** 64 partitions, as a possible default. A candidate that swapped two messages without a key then had 24 matches
of 24, against 24 mismatches with one partition. The producer had no sticky partitioning.

**Rejected.** Refusing a request for all topics, or failing the gate for a sink without messages, would fail correct services whose
clients list topics as they connect, or only consume.

**What a fix needs.** Production's topics and partition counts, from a new setting or from its metadata.

**Test.** `stores/kafka_unlisted_topic_matches.py`, which is expected to fail.

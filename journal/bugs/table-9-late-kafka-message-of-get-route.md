# A `GET` route's late Kafka message matched (TABLE-9)

- **Found by:** an independent tester (a model), from the code.
- **Symptom:** With `linger.ms = 2000`, requests that published a wrong price were matches.
- **Cause:** Only an unsafe method's first execution waited for a message. Before a run's first message, no request's values
  were kept to find its contenders.
- **Fix:** Every route's first execution waits. Values are kept from the start if the run has a Kafka sink.
- **Without a shared value:** Such a request matched until executors had one request in flight, which gives each message an owner.
- **Cost:** Once for each `GET` route and partition, an execution of a service with a producer lasts `call_window`.
- **Test:** `stores/late_kafka_message_of_get_route_matches.py`, `stores/unlinked_late_kafka_message_matches.py`.

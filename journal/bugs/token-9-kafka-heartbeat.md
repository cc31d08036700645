# A periodic Kafka message made the replay ten times slower (TOKEN-9)

**Found by** an independent tester (a model).

**Symptom.** With a heartbeat every 3 s, 30 requests took 156 s instead of 16 s.

**Cause.** Since the fix of RELAY-5, a route's first execution lasts for `call_window`. It received a heartbeat, whose delay became the route's wait.

**Fix.** After the first message, one extends a route's waits only if it shares a value with the request, precedes the flush
deadline, or comes within 1.2 s of the response.

**Failed attempt.** Without the 1.2 s, a wrong second message without an identifier matched in 1 of 12 requests.

**Cost.** A buffered second message that does none of these is awaited only by the route's first execution that publishes.

**Tests.** `an_unrelated_later_message_does_not_extend_the_span`, `stores/kafka_heartbeat_slows_replay.py`.

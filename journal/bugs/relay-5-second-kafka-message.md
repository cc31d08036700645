# A wrong Kafka message matched after a flushed one (RELAY-5)

**Found by** an independent tester (a model).

**Symptom.** With `linger.ms = 500`, a request flushed one message and left a wrong one to the timer. The route's first request matched.

**Cause.** The first message ended the wait that measures a route's delay.

**Fix.** A route's first execution that publishes lasts for `call_window`. After their first message, later ones wait for the longest
time that the route's messages have been apart.

**Not covered.** A buffered message that only some of a route's requests leave after a flushed one, until an execution has seen one.

**Cost.** `call_window`, once for each publishing route and partition.

**Tests.** `a_flushed_message_does_not_end_the_wait_for_a_buffered_one`,
`a_route_awaits_a_second_message_once_and_then_for_the_longest_measured_span`, `stores/kafka_second_message_matches.py`.

# With a long `linger.ms`, most wrong Kafka messages matched (STORE-9)

**Found by** an independent tester (a model).

**Symptom.** With `linger.ms = 2000` and a wrong total in every message, 10 or 11 of 12 requests matched.

**Cause.** An execution alone ended before the producer sent, so neither side had a message. Only a message that happened to arrive during
a longer wait could extend the route's settle time.

**Fix.** If a Kafka client has connected, a writing route's first execution waits for a message for up to `call_window`. Later ones wait
for the longest delay of their route, or the latest of any route, while they have no message.

**Cost.** A writing route that publishes nothing waits for `call_window` once, and afterwards for about one `linger.ms` in each execution alone.

**Still true.** A `GET` route is not probed, and a request's second producer with a longer timer is not awaited.

**Tests.** `a_writing_route_awaits_a_message_once_and_then_for_the_measured_delay`, `tests/cases/stores/kafka_linger_hides_wrong_message.py`.

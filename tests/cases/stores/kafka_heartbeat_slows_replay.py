"""TOKEN-9: a periodic Kafka message makes each execution alone last for seconds.

Trigger: each request flushes one message, and a thread publishes a heartbeat every 3 s.
--control: the thread is not started.
"""

import json
import threading
import time

from cluster import IS_CONTROL
from store_fixture import IS_SERVICE, count_outcomes, create_case, create_producer, run_case
from user_cluster import exit_with_result

ROUTES = ("orders", "refunds", "returns")
case = create_case(
    "".join(f'inbound."POST /{route}".keep = ["request.order_id"]\n' for route in ROUTES),
    has_kafka=True,
    settings={"replay.call_window": '"5s"'},
)
producer = create_producer() if IS_SERVICE else None


def publish_heartbeats():
    while True:
        time.sleep(3)
        producer.produce("heartbeats", '{"status": "up"}')
        producer.flush()


if IS_SERVICE and not IS_CONTROL:
    threading.Thread(target=publish_heartbeats, daemon=True).start()


@case.add_route("POST /{topic}")
def publish_event(request):
    producer.produce(request.path_parameters["topic"], json.dumps(request.parse_json()))
    producer.flush()
    return {}


def test_case(cluster):
    for index in range(30):
        route = ROUTES[index % len(ROUTES)]
        cluster.send_request(route, "POST", f"/{route}", {"order_id": 71000 + index})
    started_at = time.monotonic()
    actual = [count_outcomes(cluster.replay_traffic("v1")), cluster.run_gate()]
    duration_seconds = time.monotonic() - started_at
    print(f"the run took {duration_seconds:.0f} s to finish")
    actual.append(duration_seconds < 70)
    exit_with_result([{"match": 30}, 0, True], actual)


run_case(case, test_case)

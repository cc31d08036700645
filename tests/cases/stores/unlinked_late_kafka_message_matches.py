"""TABLE-9: a wrong late Kafka message that shares no value with its request leaves it a match.

Trigger:  both versions have `linger.ms = 2000` and do not flush. v2 publishes a wrong price for
          every view of an item, without the item's ID.
Expected: no request is a match.
Cause:    without a shared value, the message has no provable owner.
Control:  the message has the item's ID.
"""

import json

from cluster import IS_CONTROL
from store_fixture import IS_REGRESSED, IS_SERVICE, create_case, create_producer, run_case
from user_cluster import exit_with_result

REQUEST_COUNT = 6
case = create_case(
    'inbound."GET /items/{id}".keep = ["path.id"]',
    has_kafka=True,
    settings={"replay.call_window": '"5s"', "replay.candidate": '"v2"'},
)
producer = create_producer(linger_ms=2000) if IS_SERVICE else None


@case.add_route("GET /items/{id}")
def view_item(request):
    view = {"price": 25 if IS_REGRESSED else 2500}
    if IS_CONTROL:
        view["id"] = request.path_parameters["id"]
    producer.produce("views", json.dumps(view))
    return {}


def test_case(cluster):
    for item_id in range(710000, 710000 + REQUEST_COUNT):
        cluster.send_request("view", "GET", f"/items/{item_id}")
    match_count = cluster.replay_traffic("v2")["view"]["match"]
    exit_with_result({"match_count": 0}, {"match_count": match_count})


run_case(case, test_case)

"""TABLE-9: a GET request that publishes a wrong message after a long `linger.ms` is a match.

Trigger:  both versions have `linger.ms = 2000` and do not flush. v2 publishes a wrong price for
          every view of an item.
Expected: every request is a mismatch.
Cause:    `get_producer_wait` (crates/replay/src/routes.rs) waits for a route's first message only if
          its method is not safe.
Control:  `linger.ms = 5`, the default.
"""

import json

from cluster import IS_CONTROL
from store_fixture import (
    IS_REGRESSED,
    IS_SERVICE,
    count_outcomes,
    create_case,
    create_producer,
    run_case,
)
from user_cluster import exit_with_result

REQUEST_COUNT = 6
case = create_case(
    'inbound."GET /items/{id}".keep = ["path.id"]',
    has_kafka=True,
    settings={"replay.call_window": '"5s"', "replay.candidate": '"v2"'},
)
producer = create_producer(linger_ms=5 if IS_CONTROL else 2000) if IS_SERVICE else None


@case.add_route("GET /items/{id}")
def view_item(request):
    view = {"id": request.path_parameters["id"], "price": 25 if IS_REGRESSED else 2500}
    producer.produce("views", json.dumps(view))
    return {}


def test_case(cluster):
    for item_id in range(710000, 710000 + REQUEST_COUNT):
        cluster.send_request("view", "GET", f"/items/{item_id}")
    exit_with_result({"mismatch": REQUEST_COUNT}, count_outcomes(cluster.replay_traffic("v2")))


run_case(case, test_case)

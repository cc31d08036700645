"""STORE-9: with `linger.ms` above the 250 ms probe, requests that publish a wrong value are
matches.

Trigger: both versions have `linger.ms = 2000` and do not flush. v2 publishes a wrong total for
every order.
--control: `linger.ms = 5`, the default.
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

ORDER_COUNT = 12
case = create_case(
    'inbound."POST /orders".keep = ["request.id"]',
    has_kafka=True,
    settings={"replay.call_window": '"5s"', "replay.candidate": '"v2"'},
)
producer = create_producer(linger_ms=5 if IS_CONTROL else 2000) if IS_SERVICE else None


@case.add_route("POST /orders")
def place_order(request):
    producer.produce(
        "orders",
        json.dumps({"id": request.parse_json()["id"], "total": 25 if IS_REGRESSED else 2500}),
    )
    return {}


def test_case(cluster):
    for order_id in range(100, 100 + ORDER_COUNT):
        cluster.send_request("order", "POST", "/orders", {"id": order_id})
    outcomes = count_outcomes(cluster.replay_traffic("v2"))
    exit_with_result(
        {"mismatch": ORDER_COUNT, "gate_exit_status": 1},
        {**outcomes, "gate_exit_status": cluster.run_gate()},
    )


run_case(case, test_case)

"""REVIEW-16: production's own version is inconclusive if it writes a counter in batches.

Trigger: each order adds to a count in memory, and a timer writes that count 15 ms after the
first order of a batch. The orders of four clients overlap.
Expected: every request is a match, and `report --check` exits with 0.
Actual: 5% to 15% are `nondeterministic` with a difference in `stats.order_count`. Above 10%, the
gate fails for `min_conclusive_ratio`.
Cause, probably: the timer fires after the round on one side and within a later round on the
other. A clean round no longer clears that (crates/diff/src/decision.rs,
`decide_after_clean_round`).

--control writes the counter before the response.
"""

import threading
from concurrent.futures import ThreadPoolExecutor

from cluster import IS_CONTROL
from verdict_cluster import Case

ORDER_COUNT = 150
case = Case(
    settings={"replay.call_window": '"1s"'},
    schema="""
CREATE TABLE orders (id int PRIMARY KEY);
CREATE TABLE stats (id int PRIMARY KEY, order_count int);
INSERT INTO stats VALUES (1, 0);
""",
    policy="""
[inbound."POST /orders"]
keep = ["request.id"]
[table."*"]
keep = ["id", "order_count"]
""",
)
batch_lock = threading.Lock()
batch = []


def write_batch(request):
    with batch_lock:
        order_count = len(batch)
        batch.clear()
    request.execute_sql("UPDATE stats SET order_count = order_count + %s", order_count)


@case.add_route("POST /orders")
def create_order(request):
    order_id = request.parse_json()["id"]
    request.execute_sql("INSERT INTO orders VALUES (%s)", order_id)
    if IS_CONTROL:
        request.execute_sql("UPDATE stats SET order_count = order_count + 1")
        return {}
    with batch_lock:
        batch.append(order_id)
        if len(batch) == 1:
            threading.Timer(0.015, write_batch, [request]).start()
    return {}


def test_case(cluster):
    def send_order(order_id):
        cluster.send_request("order", "POST", "/orders", {"id": order_id}, session=order_id)

    with ThreadPoolExecutor(4) as executor:
        list(executor.map(send_order, range(730000, 730000 + ORDER_COUNT)))
    match_count = cluster.replay_traffic("v1")["order"]["match"]
    gate_status = cluster.check_gate()
    return (match_count, gate_status) == (ORDER_COUNT, 0), (
        "expected: every request matches, and report --check exits 0; "
        f"actual: it exits {gate_status}, and {match_count} of {ORDER_COUNT} requests match"
    )


case.run_test(test_case)

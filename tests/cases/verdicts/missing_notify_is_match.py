"""VERDICT-19: a candidate that no longer sends its NOTIFY passes the gate, and nothing says
that it went uncompared.

Trigger: the service wakes the kitchen's service with pg_notify() in the order's transaction.
The candidate omits it.
Expected: a mismatch, or an uncompared effect that needs a waiver, as traffic to Kafka or Redis
does.
Actual: every request is a match, and `report --check` exits with 0. No document lists NOTIFY as
a limit.
Cause: only row changes and DDL are read from a shadow database
(crates/replay/src/instance/mod.rs, `read_database`), and `Effect` (diff/src/input.rs) has no
variant for a notification.

--control wakes the kitchen through an outbox row.
"""

from cluster import IS_CONTROL
from verdict_cluster import Case

case = Case(
    settings={"replay.candidate": '"v2"'},
    schema="""
CREATE TABLE orders (id int PRIMARY KEY);
CREATE TABLE outbox (id int PRIMARY KEY);
""",
    policy="""
[inbound."POST /orders"]
keep = ["request.order_id"]
[table."*"]
keep = ["id"]
""",
)


@case.add_route("POST /orders")
def create_order(request):
    order_id = int(request.parse_json()["order_id"])
    wake_statement = (
        f"INSERT INTO outbox VALUES ({order_id})"
        if IS_CONTROL
        else f"SELECT pg_notify('kitchen', '{order_id}')"
    )
    request.execute_sql(
        f"INSERT INTO orders VALUES ({order_id}); {'' if request.is_regressed else wake_statement}"
    )
    return {}


def test_case(cluster):
    for order_id in range(7300, 7312):
        cluster.send_request("order", "POST", "/orders", {"order_id": order_id})
    match_count = cluster.replay_traffic("v2")["order"]["match"]
    gate_status = cluster.check_gate()
    return (
        gate_status == 1,
        f"expected: report --check exits 1; actual: it exits {gate_status}, and {match_count} of 12 wrong requests match",
    )


case.run_test(test_case)

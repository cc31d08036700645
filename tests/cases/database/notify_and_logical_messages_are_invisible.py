"""USER-16: what a service publishes through PostgreSQL is neither compared nor listed as an
uncompared effect.

Trigger: the service publishes an event with `pg_notify`, or with `pg_logical_emit_message` (a
transactional outbox without a table). The candidate omits the notification, or publishes 100
times the amount. No document lists either as a limit.
Expected: `report --check` exits with 1, for mismatches or for an uncompared effect, as it does
for traffic to Kafka or Redis.
Actual: every request is a match, the report mentions no such effect, and `report --check` exits
with 0.
Cause: crates/database/src/changes/mod.rs:192 discards every logical message that is not one of
its own markers. Logical decoding has no notifications, and nothing else observes them
(inferred).
--control: the event is a row in an outbox table.
"""

import collections

from cluster import IS_CONTROL
from user_cluster import Case, exit_with_result

case = Case(
    schema="CREATE TABLE outbox (id serial PRIMARY KEY, payload text);",
    policy="""
[inbound."POST /orders"]
keep = ["request.amount"]
[inbound."POST /refunds"]
keep = ["request.amount"]
[table.outbox]
keep = ["id", "payload"]
""",
)
INSERT_STATEMENT = "INSERT INTO outbox (payload) VALUES (%s)"


@case.add_route("POST /orders")
def create_order(request):
    if not request.is_regressed:
        request.execute_sql(
            INSERT_STATEMENT if IS_CONTROL else "SELECT pg_notify('orders', %s)",
            str(request.parse_json()["amount"]),
        )
    return {}


@case.add_route("POST /refunds")
def create_refund(request):
    amount = request.parse_json()["amount"] * (100 if request.is_regressed else 1)
    request.execute_sql(
        INSERT_STATEMENT if IS_CONTROL else "SELECT pg_logical_emit_message(true, 'refunds', %s)",
        str(amount),
    )
    return {}


def test_case(cluster):
    for amount in range(10, 22):
        cluster.send_request("notify", "POST", "/orders", {"amount": amount})
        cluster.send_request("logical_message", "POST", "/refunds", {"amount": amount})
    print(dict(sum(cluster.replay_traffic("v2").values(), collections.Counter())))
    exit_with_result({"gate_exit_status": 1}, {"gate_exit_status": cluster.run_gate()})


case.run_test(test_case)

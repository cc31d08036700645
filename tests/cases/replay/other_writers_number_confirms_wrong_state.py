"""TIMELINE-6: another writer's update with another number counts as the control's, so a wrong state gives a match.

Trigger: `POST /orders` inserts an order, calls the provider, and sets `status` to 1 unless it has changed. The
candidate omits that condition. During each call, another service sets `status` to 2.
`POST /scores` stores a number that it derives from a tokenized name. No state reproduces that either, but once
production has written three values that the control lacks, its requests match.
With --control, the other service sets no status.
"""

from node_cluster import IS_CONTROL_RUN, Case

case = Case(
    policy="""
[inbound."POST /orders"]
keep = ["request.id"]
[inbound."POST /scores"]
keep = ["request.id"]
[table.orders]
keep = ["id", "status", "score"]
""",
    schema="CREATE TABLE orders (id int PRIMARY KEY, status int, score int);",
)


@case.add_route("POST /orders")
def create_order(request):
    order_id = request.parse_json()["id"]
    request.execute_sql("INSERT INTO orders VALUES (%s, 0, 0)", order_id)
    request.call_provider("POST", "/checks", {})
    condition = "" if request.is_regressed else " AND status = 0"
    request.execute_sql("UPDATE orders SET status = 1 WHERE id = %s" + condition, order_id)
    return {}


@case.add_route("POST /scores")
def set_score(request):
    body = request.parse_json()
    statement = "UPDATE orders SET score = abs(hashtext(%s) / 100) WHERE id = %s"
    request.execute_sql(statement, body["name"], body["id"])
    return {}


def test_case(cluster):
    @case.add_provider_route("POST /checks")
    def cancel_order(request):
        if not IS_CONTROL_RUN:
            cluster.execute_sql("UPDATE orders SET status = 2 WHERE status = 0")
        return {}

    cluster.start_run()
    order_ids = range(7100, 7112)
    for order_id in order_ids:
        cluster.send_request("cancelled", "POST", "/orders", {"id": order_id})
    for index, order_id in enumerate(order_ids):
        body = {"id": order_id, "name": f"Customer {order_id}"}
        cluster.send_request(
            "scored" if index >= 2 else "first", "POST", "/scores", body, session=1
        )
    outcomes = cluster.finish_run()
    actual = {label: outcomes[label]["match"] for label in ("cancelled", "scored")}
    return {"cancelled": 12 * IS_CONTROL_RUN, "scored": 10}, actual


case.run_test(test_case)

"""A session's first difference is the cause of its later ones, although it takes longer to confirm.

Trigger:  The candidate has a wrong price. One session orders without a read, which confirms that kind of difference.
          Another then reads the price, which is a new kind, and orders at once.
Expected: The read has no cause, and is the cause of its session's order.
--control: the second session waits for the read's verdict.
"""

from node_cluster import IS_CONTROL_RUN, Case, get_label

case = Case(
    schema="CREATE TABLE dishes (id int PRIMARY KEY);",
    policy="""
shared.keep = ["body.cents"]
inbound."GET /price" = {}
inbound."POST /orders" = {}
""",
)


@case.add_route("GET /price")
def get_price(request):
    return {"cents": 975 if request.is_regressed else 450}


@case.add_route("POST /orders")
def create_order(request):
    return get_price(request)


def test_case(cluster):
    cluster.start_run()
    cluster.send_request("other", "POST", "/orders", {}, session="bob")
    cluster.wait_for_verdicts()
    cluster.send_request("read", "GET", "/price", session="ann")
    if IS_CONTROL_RUN:
        cluster.wait_for_verdicts()
    cluster.send_request("order", "POST", "/orders", {}, session="ann")
    cluster.finish_run()
    has_causes = {
        get_label(verdict): [bool(it.get("cause")) for it in verdict["differences"]]
        for verdict in cluster.verdicts
    }
    return {"other": [False], "read": [False], "order": [True]}, has_causes


case.run_test(test_case)

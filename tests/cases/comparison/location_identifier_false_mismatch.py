"""WORKLOAD-1: An unchanged service answers 201 with a new row's UUID in the body and in
`Location`. The client puts it in a path.

Expected: every request matches.
"""

import os
import sys
import uuid

from cluster import Case, Response

case = Case(
    environment={"SENDS_LOCATION": "" if "--control" in sys.argv else "1"},
    policy="""
[shared]
keep = ["body.id", "body.quantity", "body.count"]
[inbound."POST /baskets"]
[inbound."GET /baskets/{basket_id}"]
keep = ["path.basket_id"]
[inbound."POST /baskets/{basket_id}/lines"]
keep = ["path.basket_id"]
[table.baskets]
keep = ["id"]
[table.lines]
keep = ["basket_id", "quantity"]
""",
    schema="""
CREATE TABLE baskets (id uuid PRIMARY KEY);
CREATE TABLE lines (basket_id uuid REFERENCES baskets, quantity int);
""",
)


@case.add_route("POST /baskets")
def create_basket(request):
    basket_id = str(uuid.uuid4())
    request.execute_sql("INSERT INTO baskets VALUES (%s)", basket_id)
    return Response(
        {"id": basket_id},
        201,
        {"location": f"/baskets/{basket_id}"} if os.environ["SENDS_LOCATION"] else {},
    )


@case.add_route("POST /baskets/{basket_id}/lines")
def add_line(request):
    basket_id = request.path_parameters["basket_id"]
    if not request.execute_sql("SELECT 1 FROM baskets WHERE id = %s", basket_id):
        return Response({"error": "basket_id is unknown"}, 404)
    request.execute_sql(
        "INSERT INTO lines VALUES (%s, %s)", basket_id, request.parse_json()["quantity"]
    )
    return {"count": 1}


def test_case(cluster):
    for session in range(1, 9):
        basket_id = cluster.send_request(
            "create", "POST", "/baskets", {}, session=session
        ).parse_json()["id"]
        cluster.send_request(
            "add", "POST", f"/baskets/{basket_id}/lines", {"quantity": 2}, session=session
        )
    cluster.check_verdicts([])


case.run_test(test_case)

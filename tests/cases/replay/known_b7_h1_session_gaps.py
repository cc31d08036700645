"""B7, H1: without a change log, one dropped copy makes the rest of its session inconclusive,
slowly.

Trigger:  The first request of each of 30 sessions is dropped (`body_too_large` stands for any
drop), and 10 reads of its
          cart follow. Candidate and control are the same program. `--control` keeps the first
          requests small.
Expected: At most one inconclusive verdict for ten drops, so at most 3.
"""

import time

from node_cluster import IS_CONTROL_RUN, Case, Response

SESSION_COUNT, READ_COUNT = 30, 10
case = Case(
    schema="CREATE TABLE carts (id int PRIMARY KEY);",
    snapshot_method="copy",
    settings={"capture.max_body_bytes": '"4KiB"'},
    policy="""
[inbound."POST /carts"]
keep = ["request.cart_id"]
[inbound."GET /carts/{cart_id}"]
keep = ["path.cart_id"]
[table.carts]
keep = ["id"]
""",
)


@case.add_route("POST /carts")
def create_cart(request):
    request.execute_sql("INSERT INTO carts VALUES (%s)", request.parse_json()["cart_id"])
    return Response({}, 201)


@case.add_route("GET /carts/{cart_id}")
def get_cart(request):
    return Response(
        {},
        200
        if request.execute_sql(
            "SELECT 1 FROM carts WHERE id = %s", request.path_parameters["cart_id"]
        )
        else 404,
    )


def test_case(cluster):
    cluster.start_run()
    for cart_id in range(7100, 7100 + SESSION_COUNT):
        cluster.send_request(
            "cart",
            "POST",
            "/carts",
            {"cart_id": cart_id, "note": "a" * (8 if IS_CONTROL_RUN else 8000)},
            session=cart_id,
        )
        for _ in range(READ_COUNT):
            cluster.send_request("read", "GET", f"/carts/{cart_id}", session=cart_id)
    stopped_at = time.monotonic()
    outcomes = cluster.finish_run()
    print(f"`run stop --wait` took {time.monotonic() - stopped_at:.0f} s")
    inconclusive_count = SESSION_COUNT * READ_COUNT - outcomes["read"]["match"]
    expected = f"at most {SESSION_COUNT // 10} reads are inconclusive"
    return (
        expected,
        expected
        if inconclusive_count <= SESSION_COUNT // 10
        else f"{inconclusive_count} reads are inconclusive",
    )


case.run_test(test_case)

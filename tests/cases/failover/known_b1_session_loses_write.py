"""B1: a session continues without an earlier write that has timed out.

Trigger:  There is no change log. The databases are paused (SIGSTOP) for longer than `request_timeout`
          (3 s here) while the candidate executes a write of the session. The candidate prefixes each read
          with "probed", so that its verdict shows what it read. `--control` pauses nothing.
Expected: The read's verdict shows the write: "probed s1".
"""

from database_pause import hold_candidate, pause_databases, wait_for_pause
from node_cluster import IS_CONTROL_RUN, Case, Response

case = Case(
    schema="CREATE TABLE items (cart_id int, step int, PRIMARY KEY (cart_id, step));",
    snapshot_method="copy",
    policy="""
[inbound."POST /carts/{cart_id}/items"]
keep = ["path.cart_id"]
[inbound."GET /carts/{cart_id}"]
keep = ["path.cart_id", "response.steps"]
[table.items]
keep = ["cart_id", "step"]
""",
    settings={"replay.request_timeout": '"3s"'},
)


@case.add_route("POST /carts/{cart_id}/items")
def add_item(request):
    if request.is_regressed:
        wait_for_pause()
    request.execute_sql("INSERT INTO items VALUES (%s, 1)", request.path_parameters["cart_id"])
    return Response({}, 201)


@case.add_route("GET /carts/{cart_id}")
def get_cart(request):
    rows = request.execute_sql(
        "SELECT step FROM items WHERE cart_id = %s", request.path_parameters["cart_id"]
    )
    return {
        "steps": " ".join(
            ["probed" if request.is_regressed else "plain", *(f"s{row['step']}" for row in rows)]
        )
    }


def test_case(cluster):
    cluster.start_run()
    cluster.send_request("first_read", "GET", "/carts/7100")
    cluster.wait_for_verdicts()
    if not IS_CONTROL_RUN:
        hold_candidate(cluster)
    cluster.send_request("write", "POST", "/carts/7101/items", session=7101)
    cluster.send_request("read", "GET", "/carts/7101", session=7101)
    if not IS_CONTROL_RUN:
        pause_databases(cluster, 1)
    cluster.finish_run()
    return ['"probed s1"'], [
        difference["candidate"] for difference in cluster.verdicts[-1]["differences"]
    ]


case.run_test(test_case)

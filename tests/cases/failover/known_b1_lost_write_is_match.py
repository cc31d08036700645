"""B1: a paused database loses a session's write, which turns a double charge into a `match`.

Trigger:  There is no change log. A session saves a voucher and then pays. With a voucher, the candidate
          charges twice. The databases are paused (SIGSTOP) for longer than `request_timeout` (3 s here)
          while the candidate executes the earlier write. `--control` pauses nothing.
Expected: The payment is a `mismatch` or inconclusive, and `report --check` exits with 1.
"""

from database_pause import hold_candidate, pause_databases, wait_for_pause
from node_cluster import IS_CONTROL_RUN, Case, Response

case = Case(
    schema="CREATE TABLE vouchers (cart_id int PRIMARY KEY);",
    snapshot_method="copy",
    policy="""
[inbound."POST /carts/{cart_id}/voucher"]
keep = ["path.cart_id"]
[inbound."POST /carts/{cart_id}/payment"]
keep = ["path.cart_id", "response.state"]
[outbound."POST /charges"]
keep = ["response.state"]
[table.vouchers]
keep = ["cart_id"]
""",
    settings={"replay.request_timeout": '"3s"', "compare.gate.min_comparisons_per_route": 1},
)


@case.add_provider_route("POST /charges")
def create_charge(request):
    return {"state": "paid"}


@case.add_route("POST /carts/{cart_id}/voucher")
def add_voucher(request):
    if request.is_regressed:
        wait_for_pause()
    request.execute_sql("INSERT INTO vouchers VALUES (%s)", request.path_parameters["cart_id"])
    return Response({}, 201)


@case.add_route("POST /carts/{cart_id}/payment")
def create_payment(request):
    response = request.call_provider("POST", "/charges", {}).parse_json()
    if (
        request.execute_sql(
            "SELECT 1 FROM vouchers WHERE cart_id = %s", request.path_parameters["cart_id"]
        )
        and request.is_regressed
    ):
        request.call_provider("POST", "/charges", {})
    return response


def test_case(cluster):
    cluster.start_run()
    if not IS_CONTROL_RUN:
        hold_candidate(cluster)
    cluster.send_request("voucher", "POST", "/carts/7101/voucher", session=7101)
    cluster.send_request("regressed", "POST", "/carts/7101/payment", session=7101)
    if not IS_CONTROL_RUN:
        pause_databases(cluster, 1)
    outcomes = cluster.finish_run()
    gate_status = cluster.check_gate()
    return (
        "0 double charges match, gate exit status 1",
        f"{outcomes['regressed']['match']} double charges match, gate exit status {gate_status}",
    )


case.run_test(test_case)

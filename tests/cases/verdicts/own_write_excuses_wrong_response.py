"""RECORD-4: a wrong response that needs another session's write matches after an own write.

Trigger:  No change log. One session marks the restaurant as busy, for which the candidate's quote
          is wrong. Each other session creates a cart, and asks for a quote within `call_window`.
          `--control` omits the carts.
Expected: No wrong quote is a `match`.
Actual:   They are matches.
"""

from node_cluster import IS_CONTROL_RUN, Case

case = Case(
    snapshot_method="copy",
    settings={"replay.call_window": '"2s"'},
    schema="""
CREATE TABLE restaurants (id int PRIMARY KEY, is_busy bool);
INSERT INTO restaurants VALUES (1, false);
CREATE TABLE carts (id int PRIMARY KEY);
""",
    policy="""
[inbound."POST /restaurants/busy"]
[inbound."POST /carts"]
keep = ["request.cart_id"]
[inbound."GET /quote"]
keep = ["response.fee_cents"]
[table.restaurants]
keep = ["id", "is_busy"]
[table.carts]
keep = ["id"]
""",
)


@case.add_route("POST /restaurants/busy")
def mark_busy(request):
    request.execute_sql("UPDATE restaurants SET is_busy = true")
    return {}


@case.add_route("POST /carts")
def create_cart(request):
    request.execute_sql("INSERT INTO carts VALUES (%s)", request.parse_json()["cart_id"])
    return {}


@case.add_route("GET /quote")
def get_quote(request):
    is_busy = request.execute_sql("SELECT is_busy FROM restaurants")[0]["is_busy"]
    return {"fee_cents": 0 if is_busy and request.is_regressed else 250}


def test_case(cluster):
    cluster.start_run()
    cluster.send_request("busy", "POST", "/restaurants/busy")
    cluster.wait_for_verdicts()
    for cart_id in range(7100, 7112):
        if not IS_CONTROL_RUN:
            cluster.send_request("cart", "POST", "/carts", {"cart_id": cart_id}, session=cart_id)
        cluster.send_request("wrong", "GET", "/quote", session=cart_id)
    match_count = cluster.finish_run()["wrong"]["match"]
    return "0 wrong quotes match", f"{match_count} wrong quotes match"


case.run_test(test_case)

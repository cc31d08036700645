"""SUBMIT-1: the second of two overlapping submissions must match in a session with a random token.

Trigger:  A session logs in, and sends one checkout twice. The second is answered while the first awaits the provider.
Expected: Every request matches, in the run and in `shadowtee replay`.
Actual:   The second checkout is `state`, because its control answers 401.
Cause:    Its first state precedes the first one's commit, so the control calls the provider and answers 502. With
          production's token it answers 401, which has fewer deviations, and that token was kept for the search.
Control:  The second checkout follows the first one's response.
"""

import secrets
import time
from concurrent.futures import ThreadPoolExecutor

from node_cluster import IS_CONTROL_RUN, Case, Response

CART_IDS = range(71000, 71003)

case = Case(
    settings={"replay.candidate": '"v1"'},
    schema="""CREATE TABLE sessions (id serial PRIMARY KEY, token text);
        CREATE TABLE orders (cart_id int PRIMARY KEY);""",
    policy="""
shared.keep = ["body.cart_id"]
inbound."POST /login" = {}
inbound."POST /carts/{cart_id}/checkout".keep = ["path.cart_id"]
outbound."POST /charges" = {}
table.sessions.keep = ["id"]
table.orders.keep = ["cart_id"]
""",
)


@case.add_route("POST /login")
def log_in(request):
    token = secrets.token_hex(16)
    request.execute_sql("INSERT INTO sessions VALUES (DEFAULT, %s)", token)
    return Response({}, headers={"set-cookie": f"sid={token}"})


@case.add_route("POST /carts/{cart_id}/checkout")
def check_out(request):
    if not request.execute_sql("SELECT id FROM sessions WHERE token = %s", request.cookies["sid"]):
        return Response({"error": "unauthorized"}, 401)
    order = {"cart_id": int(request.path_parameters["cart_id"])}
    time.sleep(0.3)
    statement = "INSERT INTO orders VALUES (%s) ON CONFLICT DO NOTHING RETURNING cart_id"
    is_new = request.execute_sql(statement, order["cart_id"])
    if is_new and request.call_provider("POST", "/charges", order).status != 200:
        return Response({"error": "provider_failed"}, 502)
    return order


@case.add_provider_route("POST /charges")
def create_charge(request):
    time.sleep(0.5)
    return {}


def test_case(cluster):
    cluster.start_run()
    for cart_id in CART_IDS:
        response = cluster.send_request("login", "POST", "/login", {}, session=cart_id)
        headers = {"cookie": response.headers["set-cookie"]}
        arguments = "checkout", "POST", f"/carts/{cart_id}/checkout", {}, headers, cart_id
        with ThreadPoolExecutor(1 if IS_CONTROL_RUN else 2) as executor:
            for _ in range(2):
                executor.submit(cluster.send_request, *arguments)
                time.sleep(0.15)
    outcomes = dict(cluster.finish_run()["checkout"])
    replay = cluster.call_command("replay", "--session-key", str(CART_IDS[0]))
    print(replay.stdout)
    return ({"match": 2 * len(CART_IDS)}, 0), (outcomes, replay.returncode)


case.run_test(test_case)

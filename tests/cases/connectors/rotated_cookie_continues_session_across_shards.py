"""B4: behind several gateways, a session stays whole when its cookie rotates.

Trigger:  Visitors alternate between two gateways, and their carts are in the service's memory. Each
          adds an item before and after two logins that replace the cookie, so the three cookies
          hash to any of two shards and four partitions. The worker is then killed, and each visitor
          reads the cart. Version v2 loses the cart at the second login. The last four visitors start
          with one guest cookie.
Expected: On v1, every request matches, and each visitor is one session, which `replay --session`
          finds whole. Visitors who shared a cookie are not one session. On v2, each read mismatches.
Actual:   Each cookie was a session of its own, and its requests were `session_gap`.
Cause:    Only the tee that saw a login knew that its two cookies belong together.
--control: one gateway.
"""

import secrets
import time

from node_cluster import IS_CONTROL_RUN, Case, Response

VISITOR_COUNT, SHARING_VISITOR_COUNT = 12, 4
case = Case(
    gateway_count=1 if IS_CONTROL_RUN else 2,
    settings={"capture.session_key": '{ cookie = "sid" }', "cluster.shard_count": 2},
    policy="""
[inbound."POST /login"]
[inbound."* /items"]
keep = ["response.item_count"]
""",
)
carts = {}


@case.add_route("POST /login")
def log_in(request):
    cookie = f"sid={secrets.token_hex(16)}"
    item_count = carts.get(request.headers["cookie"], 0)
    carts[cookie] = 0 if request.is_regressed and item_count == 2 else item_count
    return Response({}, headers={"set-cookie": cookie})


@case.add_route("POST /items")
def add_item(request):
    if request.headers["cookie"] in carts:
        carts[request.headers["cookie"]] += 1
    return count_items(request)


@case.add_route("GET /items")
def count_items(request):
    item_count = carts.get(request.headers["cookie"])
    return Response({}, 401) if item_count is None else {"item_count": item_count}


def send_request(cluster, label, line, cookie):
    """Return the client's cookie after the response."""
    gateway = cluster.gateways[cluster.request_count % len(cluster.gateways)]
    headers = {"cookie": cookie} if cookie else {}
    response = cluster.send_request(label, *line.split(), headers=headers, gateway=gateway)
    assert response.status == 200
    return response.headers.get("set-cookie", cookie)


def list_sessions(cluster, *labels):
    verdicts = [it for it in cluster.verdicts if it["headers"]["x-request-id"].startswith(labels)]
    return sorted({verdict["session"] for verdict in verdicts})


def test_case(cluster):
    cluster.start_run("--candidate", "v1")
    cookies = [None] * VISITOR_COUNT
    for line in ["POST /login", "POST /items"] * 3:
        cookies = [send_request(cluster, "write", line, cookie) for cookie in cookies]
        time.sleep(0.3)
    for _ in range(SHARING_VISITOR_COUNT):
        send_request(cluster, "shared", "POST /login", "sid=anonymous")
    cluster.wait_for_verdicts()
    cluster.stop_node("worker", "worker-1")
    cluster.start_node("worker", "worker-1")
    for cookie in cookies:
        send_request(cluster, "read", "GET /items", cookie)
    cluster.finish_run()
    sessions = list_sessions(cluster, "write", "read")
    replayed_lines = cluster.run_command("replay", "--session", sessions[0], "--json").splitlines()
    actual = {
        "match_count": sum(verdict["verdict"] == "match" for verdict in cluster.verdicts),
        "session_counts": [len(sessions), len(list_sessions(cluster, "shared"))],
        "replayed_count": len(replayed_lines),
    }
    cluster.run_command("run", "start", "--range-of", "1", "--candidate", "v2", "--wait")
    actual["reads_on_v2"] = dict(cluster.count_outcomes()["read"])
    expected = {
        "match_count": cluster.request_count,
        "session_counts": [VISITOR_COUNT, SHARING_VISITOR_COUNT],
        "replayed_count": 7,
        "reads_on_v2": {"mismatch": VISITOR_COUNT},
    }
    return expected, actual


case.run_test(test_case)

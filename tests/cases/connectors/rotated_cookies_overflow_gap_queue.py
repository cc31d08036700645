"""RESTORE-5: the gaps of continued cookies overflow the tee's queue while the agent is down, so a run
finds no mismatch, although no copy was dropped.

Trigger:  the service replaces the session cookie in each response. The agent is paused during 9,000
          requests, which all fit in the ring. A run starts afterwards.
Expected: each wrong quote of a new session is a mismatch.
Cause:    `report_other_session` (crates/tee/src/producer/cookie.rs) pushes a gap for every rotation into
          the queue of 16,384 drops, whose overflow is an untraced gap for all sessions.
--control: the responses do not replace the cookie.
"""

import http.client
import json
import signal
import time
import uuid

from node_cluster import IS_CONTROL_RUN, Case, HarnessError, Response, wait_until

PAGE_COUNT = 9000
case = Case(
    settings={"capture.session_key": '{ cookie = "sid" }'},
    policy='[inbound."GET /pages"]\n[inbound."GET /quotes"]\nkeep = ["response.total"]',
)


@case.add_route("GET /pages")
def get_page(request):
    headers = {"set-cookie": f"sid={uuid.uuid4().hex}"} if "rotate" in request.query else {}
    return Response(b"", 204, headers)


@case.add_route("GET /quotes")
def get_quote(request):
    return {"total": 900 if request.is_regressed else 500}


def get_totals(cluster):
    return json.loads(cluster.run_command("ledger", "--json"))["cluster"]


def send_page_requests(cluster, cookies):
    """Send one request with each of `cookies`, and replace those that a response sets."""
    connection = http.client.HTTPConnection("127.0.0.1", cluster.ports["gateway-1"])
    target = "/pages" if IS_CONTROL_RUN else "/pages?rotate=1"
    for index, cookie in enumerate(cookies):
        connection.request("GET", target, headers={"cookie": cookie})
        response = connection.getresponse()
        response.read()
        cookies[index] = response.getheader("set-cookie", cookie)


def test_case(cluster):
    cluster.send_request("page", "GET", "/pages", headers={"cookie": "sid=first0000"})
    time.sleep(4)
    cookies = [f"sid=guest{index:08}" for index in range(PAGE_COUNT)]
    send_page_requests(cluster, cookies)
    # The gaps are due again in the next minute of the monotonic clock.
    time.sleep(65 - time.monotonic() % 60)
    agent = cluster.nodes["agent", "gateway-1"]
    agent.send_signal(signal.SIGSTOP)
    start_time = time.monotonic()
    send_page_requests(cluster, cookies)
    agent.send_signal(signal.SIGCONT)
    print(f"the agent was paused for {time.monotonic() - start_time:.1f} s")
    wait_until(lambda: get_totals(cluster)["copied"] > 2 * PAGE_COUNT, "the ledger")
    time.sleep(10)
    totals = get_totals(cluster)
    print({name: totals[name] for name in ("copied", "saved", "dropped")})
    if totals["dropped"]:
        raise HarnessError("the pause dropped copies")
    cluster.start_run()
    for index in range(12):
        for _ in range(2):
            cluster.send_request("quote", "GET", "/quotes", None, {"cookie": f"sid=new{index:08}"})
    return "{'mismatch': 24}", str(dict(cluster.finish_run()["quote"]))


case.run_test(test_case)

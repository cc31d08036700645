"""WORKLOAD-3: after a session's write has fallen behind, its clear regression is no `mismatch`.

Trigger:  A live run. An order's row differs, and the sandboxes take more than half of `max_lag` to
          answer it, so it falls behind. The session then gets a quote that is wrong because of a
          write of staff, and does not depend on that row. `--control` answers the order at once.
Expected: The quote is a `mismatch`.
"""

import contextlib
import os
import time

from node_cluster import IS_CONTROL_RUN, Case, HarnessError

case = Case(
    settings={"replay.max_lag": '"16s"'},
    environment={"SANDBOX_DELAY_SECONDS": "0" if IS_CONTROL_RUN else "10"},
    schema="""
CREATE TABLE restaurants (id int PRIMARY KEY, is_busy bool);
INSERT INTO restaurants VALUES (1, false);
CREATE TABLE orders (id int PRIMARY KEY, priority int);
""",
    policy="""
[inbound."GET /menu"]
[inbound."POST /orders"]
[inbound."GET /quote"]
keep = ["response.fee_cents"]
[table."*"]
keep = ["id", "is_busy", "priority"]
""",
)


@case.add_route("GET /menu")
def get_menu(request):
    return {}


@case.add_route("POST /orders")
def create_order(request):
    if "SERVICE_VERSION" in os.environ:
        time.sleep(int(os.environ["SANDBOX_DELAY_SECONDS"]))
    request.execute_sql("INSERT INTO orders VALUES (7100, %s)", 2 if request.is_regressed else 1)
    return {}


@case.add_route("GET /quote")
def get_quote(request):
    is_busy = request.execute_sql("SELECT is_busy FROM restaurants")[0]["is_busy"]
    return {"fee_cents": 0 if is_busy and request.is_regressed else 250}


def test_case(cluster):
    cluster.start_run()
    cluster.execute_sql("UPDATE restaurants SET is_busy = true")
    cluster.send_request("menu", "GET", "/menu")
    cluster.send_request("order", "POST", "/orders", session="user")
    # On an overloaded host, `max_lag` can shed a request, which then gets no verdict.
    with contextlib.suppress(HarnessError):
        cluster.wait_for_verdicts(timeout_seconds=90)
    cluster.send_request("quote", "GET", "/quote", session="user")
    return {"mismatch": 1}, dict(cluster.finish_run()["quote"])


case.run_test(test_case)

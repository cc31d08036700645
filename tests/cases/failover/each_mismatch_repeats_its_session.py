"""REPEAT-2: after a worker's restart, each mismatch repeats all earlier requests of its session.

Trigger:  A run has a change log. One session sends 100 requests, the worker is killed, and
          the session sends 20 requests on which the candidate has a regression.
Expected: The control executes the 100 requests at most three times each.
Actual:   It executes them again for every mismatch, so a session's cost grows with its square.
Control:  The worker is not killed.
"""

from node_cluster import IS_CONTROL_RUN, Case

EARLIER_COUNT, MISMATCH_COUNT, MAX_EXECUTION_COUNT = 100, 20, 3
MESSAGE = "executed the menu"

case = Case(
    schema="CREATE TABLE dishes (id int PRIMARY KEY);",
    policy="""
shared.keep = ["body.cents"]
inbound."GET /menu" = {}
inbound."GET /total" = {}
""",
)


@case.add_route("GET /menu")
def get_menu(request):
    if not request.is_regressed:
        print(MESSAGE, flush=True)
    return {}


@case.add_route("GET /total")
def get_total(request):
    return {"cents": 450 + request.is_regressed}


def test_case(cluster):
    cluster.start_run()
    for _ in range(EARLIER_COUNT):
        cluster.send_request("menu", "GET", "/menu", session="long")
    cluster.wait_for_verdicts()
    if not IS_CONTROL_RUN:
        cluster.stop_node("worker", "worker-1")
        cluster.start_node("worker", "worker-1")
    for _ in range(MISMATCH_COUNT):
        cluster.send_request("total", "GET", "/total", session="long")
    outcomes = dict(cluster.finish_run()["total"])
    paths = cluster.directory.glob("data/worker/*/logs/*")
    execution_count = sum(path.read_text().count(MESSAGE) for path in paths)
    print(f"the control executed {EARLIER_COUNT} requests {execution_count} times")
    is_in_range = EARLIER_COUNT <= execution_count <= MAX_EXECUTION_COUNT * EARLIER_COUNT
    return ({"mismatch": MISMATCH_COUNT}, True), (outcomes, is_in_range)


case.run_test(test_case)

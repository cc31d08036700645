"""TALLY-4: a second charge on a wall-clock timer matches, and passes the gate, with a control.

Trigger:  Default `call_window` (5 s), and no fault. The candidate charges again 2 s after its
          response, from a scheduler that reads the wall clock, as `java.util.Timer`, APScheduler
          and `run_at <= now()` queues do. No request reaches the partition in the next seconds.
          `--control` schedules the charge on the monotonic clock.
Expected: 12 mismatches: work within `call_window` after the response belongs to its request.
Actual:   12 matches, and the gate passes, in the live run and in a replay of its range.
"""

import sched
import threading
import time

from node_cluster import IS_CONTROL_RUN, Case

REQUEST_COUNT = 12
case = Case(
    schema="CREATE TABLE orders (id serial PRIMARY KEY, total_cents int)",
    policy="""
[inbound."POST /checkout"]
keep = ["request.total_cents", "request.clock", "response.total_cents"]
[outbound."POST /charges"]
keep = ["request.amount_cents"]
[table.orders]
keep = ["id", "total_cents"]
""",
    settings={"replay.call_window": '"5s"'},
)
case.add_provider_route("POST /charges")(lambda request: {})


@case.add_route("POST /checkout")
def check_out(request):
    body = request.parse_json()
    arguments = ("POST", "/charges", {"amount_cents": body["total_cents"]})
    request.call_provider(*arguments)
    request.execute_sql("INSERT INTO orders (total_cents) VALUES (%s)", body["total_cents"])
    if request.is_regressed:
        scheduler = sched.scheduler(time.time if body["clock"] == "wall" else time.monotonic)
        scheduler.enter(2, 0, request.call_provider, arguments)
        threading.Thread(target=scheduler.run).start()
    return {"total_cents": body["total_cents"]}


def test_case(cluster):
    cluster.start_run()
    for index in range(REQUEST_COUNT):
        body = {"total_cents": 1000 + index, "clock": "monotonic" if IS_CONTROL_RUN else "wall"}
        cluster.send_request("regressed", "POST", "/checkout", body)
    results = [(cluster.finish_run()["regressed"]["match"], cluster.check_gate())]
    cluster.start_run("--range-of", "1", "--wait")
    results.append((cluster.count_outcomes()["regressed"]["match"], cluster.check_gate()))
    description = "(match count, gate exit status) of each run"
    return f"{description}: {[(0, 1)] * 2}", f"{description}: {results}"


case.run_test(test_case)

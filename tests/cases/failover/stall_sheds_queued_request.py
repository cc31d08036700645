"""LIMIT-11: a request that is queued behind a wait for a stalled change log is dropped.

Trigger:  The snapshot node is down for longer than `replay.max_lag`, while one session sends three
          writes. Nothing is overloaded.
Expected: Each request gets a verdict.

--control leaves the snapshot node up.
"""

import json

from node_cluster import IS_CONTROL_RUN, Case, wait_until

case = Case(
    settings={"replay.max_lag": '"20s"'},
    schema="CREATE TABLE orders (id int PRIMARY KEY, priority int); INSERT INTO orders VALUES (1, 0)",
    policy="""
[inbound."POST /priority"]
keep = ["request.priority"]
[table.orders]
keep = ["id", "priority"]
""",
)


@case.add_route("POST /priority")
def set_priority(request):
    request.execute_sql("UPDATE orders SET priority = %s", request.parse_json()["priority"])
    return {}


def test_case(cluster):
    cluster.start_run()
    cluster.send_request("before", "POST", "/priority", {"priority": 2}, session="user")
    cluster.wait_for_verdicts()
    if not IS_CONTROL_RUN:
        cluster.stop_node("snapshot")
    for priority in (5, 1, 3):
        cluster.send_request("during", "POST", "/priority", {"priority": priority}, session="user")

    def get_ledger():
        return json.loads(cluster.run_command("report", "--json"))["ledger"]

    def is_settled():
        ledger = get_ledger()
        return (ledger["saved"], ledger["pending"]) == (4, 0)

    wait_until(is_settled, "every request to be settled")
    ledger = get_ledger()
    return {"compared": 4, "dropped": {}}, {key: ledger[key] for key in ("compared", "dropped")}


case.run_test(test_case)

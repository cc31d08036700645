"""LEDGER-6: on a new generation, a session loses a write that undoes an earlier one in a backfilled table.

Trigger:  The candidate's migration copies `kitchens.state` to an added table, and the open kitchens' IDs to another. The
          candidate keeps both current and reads them. That is correct. Each kitchen closes, and a generation is cut, as on
          every schedule. A new session opens the kitchen again, and reads its state and whether it is listed.
          There is no fault.
Expected: Each read matches, because the candidate reads its session's write (P4).
Actual:   The candidate reads `closed`, and lacks the row that it has just inserted. Each read is a mismatch.
Cause:    The new generation's backfill has the earlier update and delete, but the engine imports their differences too
          (`add_attachment` in crates/replay/src/engine/difference_feed/queue.rs). The opposite write folds the row's patch
          to `RowPatch::Equal` (patch/row.rs), which leaves the backfilled state.
Control:  No generation is cut.
"""

import json
import time

from node_cluster import IS_CONTROL_RUN, SYSTEM_PYTHON, Case, wait_until

MIGRATION = """import os, psycopg2
with psycopg2.connect(os.environ["DATABASE_URL"]) as connection:
    connection.cursor().execute(
        "CREATE TABLE added_states (id int PRIMARY KEY, state text);"
        "INSERT INTO added_states SELECT id, state FROM kitchens;"
        "CREATE TABLE added_listings (id int PRIMARY KEY);"
        "INSERT INTO added_listings SELECT id FROM kitchens WHERE state = 'open'")
"""
KITCHEN_IDS = range(71000, 71010)
case = Case(
    schema="""
CREATE TABLE kitchens (id int PRIMARY KEY, state text DEFAULT 'open');
INSERT INTO kitchens SELECT generate_series(71000, 71099);
""",
    policy="""
shared.keep = ["body.state", "body.count"]
inbound."GET /kitchens/{id}/state".keep = ["path.id"]
inbound."GET /kitchens/{id}/listing".keep = ["path.id"]
inbound."PUT /kitchens/{id}/state".keep = ["path.id"]
table.kitchens.keep = ["id", "state"]
""",
    settings={
        "service.v2.migration_command": json.dumps([SYSTEM_PYTHON, "-c", MIGRATION]),
        "compare.rule": '[{ action = "accept", field = "*added_*", reason = "Added" }]',
    },
)


@case.add_route("PUT /kitchens/{id}/state")
def set_state(request):
    state, kitchen_id = request.parse_json()["state"], int(request.path_parameters["id"])
    statement = f"UPDATE kitchens SET state = '{state}' WHERE id = {kitchen_id};"
    if request.is_regressed:
        statement += f"UPDATE added_states SET state = '{state}' WHERE id = {kitchen_id};"
        statement += (
            f"INSERT INTO added_listings VALUES ({kitchen_id})"
            if state == "open"
            else f"DELETE FROM added_listings WHERE id = {kitchen_id}"
        )
    request.execute_sql(statement)
    return {}


@case.add_route("GET /kitchens/{id}/state")
def get_state(request):
    table = "added_states" if request.is_regressed else "kitchens"
    statement = f"SELECT state FROM {table} WHERE id = %s"
    return request.execute_sql(statement, request.path_parameters["id"])[0]


@case.add_route("GET /kitchens/{id}/listing")
def get_listing(request):
    source = "added_listings WHERE" if request.is_regressed else "kitchens WHERE state = 'open' AND"
    statement = f"SELECT count(*) FROM {source} id = %s"
    return request.execute_sql(statement, request.path_parameters["id"])[0]


def is_generation_ready(cluster):
    """A new session starts the generation's executors, and later ones use them."""
    cluster.send_request("start", "GET", "/kitchens/71099/state")
    return "generation 2 is ready" in cluster.read_node_output("worker", "worker-1")


def test_case(cluster):
    cluster.start_run()
    for kitchen_id in KITCHEN_IDS:
        cluster.send_request("close", "PUT", f"/kitchens/{kitchen_id}/state", {"state": "closed"})
    cluster.wait_for_verdicts()
    if not IS_CONTROL_RUN:
        cluster.run_command("snapshot", "create")
        wait_until(lambda: is_generation_ready(cluster), "generation 2", interval_seconds=1)
    for kitchen_id in KITCHEN_IDS:
        target = f"/kitchens/{kitchen_id}"
        cluster.send_request("open", "PUT", f"{target}/state", {"state": "open"}, None, kitchen_id)
        time.sleep(0.05)
        for name in ("state", "listing"):
            cluster.send_request(name, "GET", f"{target}/{name}", session=kitchen_id)
    outcomes = cluster.finish_run()
    actual = [dict(outcomes[name]) for name in ("state", "listing")]
    return ([{"match": len(KITCHEN_IDS)}] * 2, 0), (actual, cluster.check_gate())


case.run_test(test_case)

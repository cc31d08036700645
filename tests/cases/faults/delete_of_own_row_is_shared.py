"""SHARE-1: without a change log, a session's delete of its own row hides another session's row.

Trigger:  Sessions in turn reserve one table, read that reservation and cancel it. The candidate is the
          control's own code.
Expected: Every request matches.
Control:  Each session reserves another table.
"""

from node_cluster import IS_CONTROL_RUN, Case

SESSION_IDS = range(71000, 71003)

case = Case(
    schema="CREATE TABLE reservations (table_id int PRIMARY KEY);",
    snapshot_method="copy",
    policy="""
shared.keep = ["body.count"]
inbound."POST /tables/{id}".keep = ["path.id"]
inbound."GET /tables/{id}".keep = ["path.id"]
inbound."DELETE /tables/{id}".keep = ["path.id"]
table.reservations.keep = ["table_id"]
""",
    settings={"replay.sandboxes_per_shard": 1},
)
STATEMENTS = {
    "POST": "INSERT INTO reservations VALUES (%s) RETURNING 1",
    "GET": "SELECT FROM reservations WHERE table_id = %s",
    "DELETE": "DELETE FROM reservations WHERE table_id = %s RETURNING 1",
}


def add_route(method):
    @case.add_route(f"{method} /tables/{{id}}")
    def execute_statement(request):
        return {
            "count": len(request.execute_sql(STATEMENTS[method], request.path_parameters["id"]))
        }


for route_method in STATEMENTS:
    add_route(route_method)


def test_case(cluster):
    cluster.start_run()
    for session_id in SESSION_IDS:
        target = f"/tables/{session_id if IS_CONTROL_RUN else SESSION_IDS[0]}"
        for method in STATEMENTS:
            cluster.send_request("request", method, target, session=session_id)
        cluster.wait_for_verdicts()
    return {"match": len(SESSION_IDS) * len(STATEMENTS)}, dict(cluster.finish_run()["request"])


case.run_test(test_case)

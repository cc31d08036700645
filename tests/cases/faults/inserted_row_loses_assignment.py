"""FOLLOWUP-1: an assignment to a row of an added table is lost if it restores the value that its execution saw.

Trigger:  The candidate mirrors a ticket's status into the added table `ticket_states`, with the time of the change, and
          reads it from there. The run has two partitions. One session opens a ticket. Later, a second one closes it,
          and a third one reopens it.
Expected: Each read has the status `open`, and matches.
Control:  The run has one partition.
"""

import json
import time

from node_cluster import IS_CONTROL_RUN, SYSTEM_PYTHON, Case

MIGRATION = """import os, psycopg2
with psycopg2.connect(os.environ["DATABASE_URL"]) as connection:
    connection.cursor().execute("CREATE TABLE ticket_states (id int PRIMARY KEY, status text, note text)")
"""
TICKET_IDS = range(71000, 71030)
case = Case(
    schema="CREATE TABLE tickets (id int PRIMARY KEY, status text, note text);",
    policy="""
shared.keep = ["body.status", "body.note", "path.id"]
inbound."GET /tickets/{id}" = {}
inbound."POST /tickets/{id}" = {}
inbound."PUT /tickets/{id}" = {}
table.tickets.keep = ["id", "status", "note"]
""",
    settings={
        "replay.sandboxes_per_shard": 1 if IS_CONTROL_RUN else 2,
        "service.v2.migration_command": json.dumps([SYSTEM_PYTHON, "-c", MIGRATION]),
        "compare.rule": '[{ action = "accept", field = "*ticket_states*", reason = "Added" }]',
    },
)


def write_tables(request, statement, *parameters):
    for table in ("tickets", "ticket_states")[: 1 + request.is_regressed]:
        request.execute_sql(statement.format(table), *parameters, request.path_parameters["id"])
    return {}


@case.add_route("POST /tickets/{id}")
def open_ticket(request):
    return write_tables(request, "INSERT INTO {} (status, note, id) VALUES ('open', 'new', %s)")


@case.add_route("PUT /tickets/{id}")
def set_status(request):
    body, statement = request.parse_json(), "UPDATE {} SET status = %s, note = %s WHERE id = %s"
    return write_tables(request, statement, body["status"], body["note"])


@case.add_route("GET /tickets/{id}")
def get_ticket(request):
    table = "ticket_states" if request.is_regressed else "tickets"
    statement = f"SELECT status FROM {table} WHERE id = %s"
    return request.execute_sql(statement, request.path_parameters["id"])[0]


def test_case(cluster):
    cluster.start_run()
    for ticket_id in TICKET_IDS:
        cluster.send_request("open", "POST", f"/tickets/{ticket_id}")
    cluster.wait_for_verdicts()
    for ticket_id in TICKET_IDS:
        for status, note in (("closed", "done"), ("open", "again")):
            body = {"status": status, "note": note}
            cluster.send_request("update", "PUT", f"/tickets/{ticket_id}", body)
            time.sleep(0.05)
    cluster.wait_for_verdicts()
    for ticket_id in TICKET_IDS:
        cluster.send_request("read", "GET", f"/tickets/{ticket_id}")
    outcomes = cluster.finish_run()
    return ({"match": len(TICKET_IDS)}, 0), (dict(outcomes["read"]), cluster.check_gate())


case.run_test(test_case)

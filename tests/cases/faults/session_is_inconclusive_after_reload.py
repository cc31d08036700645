"""RECHECK-6: after a reload, a session that wrote while the change log had ended gets no further verdict.

Trigger:  The candidate's migration adds and backfills `lines.total_cents`. Production renames a column of another
          table, which ends the change log. Meanwhile each session adds two lines and raises their quantities.
          It continues after the next generation.
Expected: Each request matches, since the candidate is correct (SESSION-10).
Actual:   Every request after the next generation is `state`, and the gate fails.
Cause:    `Resolver::choose_row` (`engine/restoration/resolver.rs`) looks for a line's values at its insertion, and
          ignores the session's later updates. Both lines are `Ambiguous`, so the session stays incomplete.
Control:  A generation is cut without a rename.
"""

import json
import time

from node_cluster import IS_CONTROL_RUN, SYSTEM_PYTHON, Case, wait_until

CUSTOMER_IDS = range(71000, 71003)
MIGRATION = """import os, psycopg2
with psycopg2.connect(os.environ["DATABASE_URL"]) as connection:
    connection.cursor().execute("ALTER TABLE lines ADD total_cents int")
    connection.cursor().execute("UPDATE lines SET total_cents = quantity * 425")
"""
case = Case(
    schema="""
CREATE TABLE lines (id serial PRIMARY KEY, customer_id int, quantity int);
CREATE TABLE notes (id serial PRIMARY KEY, title text);
""",
    policy="""
shared.keep = ["body.cents"]
inbound."POST /customers/{id}/lines".keep = ["path.id"]
inbound."POST /customers/{id}/quantity".keep = ["path.id"]
inbound."GET /customers/{id}/total".keep = ["path.id"]
table."*".keep = ["id", "customer_id", "quantity"]
""",
    settings={
        "database.snapshot.min_interval": '"15s"',
        "service.v2.migration_command": json.dumps([SYSTEM_PYTHON, "-c", MIGRATION]),
        "compare.rule": '[{ action = "accept", field = "*lines.total_cents", reason = "Added" }]',
    },
)


@case.add_route("POST /customers/{id}/lines")
def add_line(request):
    total = ", 425" if request.is_regressed else ""
    statement = f"INSERT INTO lines VALUES (DEFAULT, %s, 1{total})"
    request.execute_sql(statement, request.path_parameters["id"])
    return {}


@case.add_route("POST /customers/{id}/quantity")
def raise_quantity(request):
    total = ", total_cents = total_cents + 425" if request.is_regressed else ""
    request.execute_sql(
        f"UPDATE lines SET quantity = quantity + 1{total}"
        " WHERE id = (SELECT max(id) FROM lines WHERE customer_id = %s)",
        request.path_parameters["id"],
    )
    return {}


@case.add_route("GET /customers/{id}/total")
def get_total(request):
    expression = "total_cents" if request.is_regressed else "quantity * 425"
    statement = f"SELECT sum({expression})::int AS cents FROM lines WHERE customer_id = %s"
    return request.execute_sql(statement, request.path_parameters["id"])[0]


def send_requests(cluster, label):
    for method, path in (("POST", "lines"), ("POST", "quantity"), ("GET", "total")):
        for customer_id in CUSTOMER_IDS:
            target, body = f"/customers/{customer_id}/{path}", {} if method == "POST" else None
            cluster.send_request(label, method, target, body, session=f"customer{customer_id}")
        time.sleep(0.3)


def has_log_ended(cluster):
    return "the change log has ended" in cluster.call_command("status").stdout


def rename_column(cluster, old_name, new_name):
    cluster.execute_sql(f"ALTER TABLE notes RENAME {old_name} TO {new_name}")
    cluster.execute_sql("INSERT INTO notes DEFAULT VALUES")


def test_case(cluster):
    cluster.start_run()
    send_requests(cluster, "before")
    if IS_CONTROL_RUN:
        cluster.run_command("snapshot", "create")
    else:
        rename_column(cluster, "title", "name")
        wait_until(lambda: len(cluster.list_generations()) == 2, "the first reload", 120, 0.3)
        wait_until(lambda: not has_log_ended(cluster), "a change log", 120, 0.3)
        # The next reload waits for `min_interval`.
        rename_column(cluster, "name", "label")
        wait_until(lambda: has_log_ended(cluster), "the end of the change log", 120, 0.3)
    for _ in range(2):
        send_requests(cluster, "during")
    wait_until(
        lambda: len(cluster.list_generations()) >= 3 - IS_CONTROL_RUN,
        "the next generation",
        120,
        0.3,
    )
    wait_until(lambda: not has_log_ended(cluster), "a change log", 120, 0.3)
    for _ in range(3):
        send_requests(cluster, "after")
    return {"match": 27}, dict(cluster.finish_run()["after"])


case.run_test(test_case)

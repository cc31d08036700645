"""TABLE-13: with a migration's trigger, a background job that deletes its rows makes executions fail.

Trigger:  each request inserts a row into `outbox`, and a poller deletes such rows. It is
          quicker in the sandboxes than in production. v2's migration adds a trigger that changes nothing.
Expected: every request matches, and no database fails.
Actual:   "cannot apply production's changes".
Control:  v2 has no migration.
"""

import os
import sys
import threading
import time

from database_cluster import IS_CONTROL, DatabaseCase

REQUEST_COUNT = 30
MIGRATION = """
CREATE FUNCTION check_order() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RETURN NEW; END $$;
CREATE TRIGGER check_order BEFORE INSERT ON outbox FOR EACH ROW EXECUTE FUNCTION check_order();
"""
case = DatabaseCase(
    schema="CREATE TABLE outbox (order_id int PRIMARY KEY);"
    "CREATE TABLE offers (total int PRIMARY KEY); INSERT INTO offers VALUES (0);",
    policy="""
[inbound."POST /orders/{order_id}"]
keep = ["path.order_id", "response.total"]
[table."*"]
keep = ["order_id", "total"]
""",
    migration=None if IS_CONTROL else MIGRATION,
    settings={"replay.candidate": '"v2"'},
)


def poll_outbox():
    import psycopg2

    connection = psycopg2.connect(os.environ["DATABASE_URL"])
    connection.autocommit = True
    while True:
        connection.cursor().execute("DELETE FROM outbox")
        time.sleep(0.0001 if "SERVICE_VERSION" in os.environ else 0.1)


@case.add_route("POST /orders/{order_id}")
def create_order(request):
    request.execute_sql("INSERT INTO outbox VALUES (%s)", request.path_parameters["order_id"])
    # The other service's updates make each request a suspect.
    return dict(request.execute_sql("TABLE offers")[0])


def test_case(cluster):
    for order_id in range(7100, 7100 + REQUEST_COUNT):
        cluster.execute_in_production("UPDATE offers SET total = total + 1")
        cluster.send_request("order", "POST", f"/orders/{order_id}")
        time.sleep(0.04)
    outcomes = dict(cluster.replay_traffic("v2")["order"])
    failure_count = cluster.read_shadow_log().count("starting again on new overlays")
    expected, actual = ({"match": REQUEST_COUNT}, 0), (outcomes, failure_count)
    return expected == actual, f"expected verdicts and failures: {expected}; actual: {actual}"


if "--serve" in sys.argv:
    threading.Thread(target=poll_outbox, daemon=True).start()
case.run_test(test_case)

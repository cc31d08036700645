"""CUT-1: the writes of sessions that start in a generation's first second get no verdict.

Trigger:  Another writer commits continually, so some commits fall between the follower's last applied one
          and the generation's timestamp. Sessions of one insert start throughout two cuts. The saved range
          is then replayed.
Expected: Every request matches.
Actual:   The inserts of each generation's first second are `state`.
Control:  No generation is cut.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from node_cluster import IS_CONTROL_RUN, Case

case = Case(
    schema="""
CREATE TABLE carts (id int PRIMARY KEY);
CREATE TABLE ticks (id int PRIMARY KEY, total int);
INSERT INTO ticks VALUES (1, 0);
CREATE TABLE stops (id int PRIMARY KEY);
""",
    policy="""
inbound."POST /carts/{id}".keep = ["path.id"]
table."*".keep = ["id", "total"]
""",
)
WRITER = """DO $$ BEGIN WHILE NOT EXISTS (SELECT FROM stops) LOOP
    UPDATE ticks SET total = total + 1; COMMIT; PERFORM pg_sleep(0.003); END LOOP; END $$"""


@case.add_route("POST /carts/{id}")
def create_cart(request):
    request.execute_sql("INSERT INTO carts VALUES (%s)", request.path_parameters["id"])
    return {}


def cut_generations(cluster):
    for _ in range(2):
        time.sleep(1)
        if not IS_CONTROL_RUN:
            cluster.run_command("snapshot", "create")
    time.sleep(1)


def test_case(cluster):
    cluster.start_run()
    with ThreadPoolExecutor(2) as executor:
        writer = executor.submit(cluster.execute_sql, WRITER)
        cuts = executor.submit(cut_generations, cluster)
        while not cuts.done():
            cluster.send_request("insert", "POST", f"/carts/{71000 + cluster.request_count}", {})
            time.sleep(0.1)
        cluster.execute_sql("INSERT INTO stops VALUES (1)")
        cuts.result()
        writer.result()
    cluster.finish_run()
    cluster.start_run("--range-of", "1", "--wait")
    return {"match": cluster.request_count}, dict(cluster.count_outcomes()["insert"])


case.run_test(test_case)

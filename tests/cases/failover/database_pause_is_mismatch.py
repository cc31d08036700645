"""RECORD-16: a paused shadow database makes production's own version a `mismatch`.

Trigger:  Candidate and control are the same program, and there is no change log. The databases are paused
          (SIGSTOP) for longer than `request_timeout` (3 s here) while the candidate has the request, and
          again while it repeats that. `--control` omits the second pause.
Expected: It is a `match` or inconclusive.
"""

from database_pause import hold_candidate, pause_databases, wait_for_pause
from node_cluster import IS_CONTROL_RUN, Case

case = Case(
    schema="CREATE TABLE dishes (id int PRIMARY KEY); INSERT INTO dishes VALUES (1);",
    snapshot_method="copy",
    policy="""
[inbound."GET /dishes"]
keep = ["response.count"]
[table.dishes]
keep = ["id"]
""",
    settings={"replay.request_timeout": '"3s"'},
)


@case.add_route("GET /dishes")
def count_dishes(request):
    if request.is_regressed:
        wait_for_pause()
    return dict(request.execute_sql("SELECT count(*) FROM dishes")[0])


def test_case(cluster):
    cluster.start_run()
    hold_candidate(cluster)
    cluster.send_request("read", "GET", "/dishes")
    pause_databases(cluster, 1 if IS_CONTROL_RUN else 2)
    outcomes = cluster.finish_run()
    return "0 mismatches", f"{outcomes['read']['mismatch']} mismatches"


case.run_test(test_case)

"""F1: without a change log, another actor's write is blamed on the candidate.

Trigger:  The candidate is production's version. Staff change a fee after the snapshot. `--control`
          omits that change.
Expected: No quote is a `mismatch`.
Actual:   Each quote is a `mismatch`, with the snapshot's fee.
Cause:    No state has the write, and a run needed no control, which differs too.
"""

from node_cluster import IS_CONTROL_RUN, Case

case = Case(
    snapshot_method="copy",
    settings={"replay.candidate": '"v1"'},
    schema="CREATE TABLE fees (id int PRIMARY KEY, cents int); INSERT INTO fees VALUES (1, 250);",
    policy="""
[inbound."GET /quote"]
keep = ["response.fee_cents"]
[table.fees]
keep = ["id", "cents"]
""",
)


@case.add_route("GET /quote")
def get_quote(request):
    return {"fee_cents": request.execute_sql("SELECT cents FROM fees")[0]["cents"]}


def test_case(cluster):
    cluster.start_run()
    if not IS_CONTROL_RUN:
        cluster.execute_sql("UPDATE fees SET cents = 300")
    for _ in range(3):
        cluster.send_request("quote", "GET", "/quote")
    mismatch_count = cluster.finish_run()["quote"]["mismatch"]
    return "0 quotes are mismatches", f"{mismatch_count} quotes are mismatches"


case.run_test(test_case)

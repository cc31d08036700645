"""TRACE-2: one request that gets PostgreSQL's "out of shared memory" stops its partition for good.

Trigger:  For one request, the candidate takes an advisory lock on each of 200,000 rows in one
          transaction. PostgreSQL answers with the ordinary error 53200, "You might need to
          increase max_locks_per_transaction", and keeps running. `--control` takes one lock.
Expected: The request is a `mismatch` (the candidate answers 500) or is dropped as `unreplayable`,
          and the other requests get their verdicts.
Actual:   The partition starts again at its cursor without end, and no later request gets a
          verdict. The error tells the operator to check the worker's disk.
Cause:    `HOST_FAILURE_CODES` (crates/database/src/server_log.rs) takes every 53200 for a failure
          of the host. It becomes `ReplayError::Storage`, which `is_environment_failure`
          (crates/replay/src/error.rs) excludes, so the `PoisonDetector` never sees it.
"""

import os
import time

from node_cluster import IS_CONTROL_RUN, Case

TIMEOUT_SECONDS = 30
case = Case(
    schema="""
CREATE TABLE items (id int PRIMARY KEY, store_id int);
INSERT INTO items SELECT id, 1 FROM generate_series(1, 200000) id;
INSERT INTO items VALUES (400000, 2);
""",
    policy="""
[inbound."POST /stores/{store_id}/recount"]
keep = ["path.store_id", "response.item_count"]
[table.items]
keep = ["id", "store_id"]
""",
    environment={"LOCKED_COLUMN": "store_id" if IS_CONTROL_RUN else "id"},
)


@case.add_route("POST /stores/{store_id}/recount")
def count_items(request):
    column = os.environ["LOCKED_COLUMN"] if request.is_regressed else "store_id"
    (row,) = request.execute_sql(
        f"SELECT count(pg_advisory_xact_lock({column})::text) FROM items WHERE store_id = %s",
        request.path_parameters["store_id"],
    )
    return {"item_count": row["count"]}


def test_case(cluster):
    cluster.start_run()
    cluster.send_request("large", "POST", "/stores/1/recount")
    time.sleep(1)
    for _ in range(20):
        cluster.send_request("small", "POST", "/stores/2/recount")
    deadline, small_count = time.monotonic() + TIMEOUT_SECONDS, 0
    while small_count < 20 and time.monotonic() < deadline:
        time.sleep(1)
        verdicts = cluster.list_verdicts()
        small_count = sum("small" in verdict["headers"]["x-request-id"] for verdict in verdicts)
    print(f"{deadline - time.monotonic():.0f} s of the timeout remain")
    cluster.count_outcomes()
    output = cluster.read_node_output("worker", "worker-1")
    print(f"the partition started {output.count('replaying from')} times")
    print(output.splitlines()[-1][-300:])
    return "20 later requests have a verdict", f"{small_count} later requests have a verdict"


case.run_test(test_case)

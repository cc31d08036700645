"""LIMIT-7: nothing bounds the memory of all sessions' patches together.

Trigger:  v2 stores a wrong note of 500 KB for each of 1,200 sessions. `buffer_bytes` is 128 MiB.
          Later, some of those sessions read their notes.
Expected: The worker stays below 512 MiB, and each read still sees its session's wrong note.
Cause:    Each session kept its patch until it ended (`SessionTable` in replay/src/session_table.rs).
Control:  The notes have 500 bytes.
"""

import os

from node_cluster import IS_CONTROL_RUN, Case

SESSION_COUNT = int(os.environ.get("SESSION_COUNT", "1200"))
READ_COUNT = 40
NOTE_BYTES = 500 if IS_CONTROL_RUN else 500_000
MAX_WORKER_MIB = 512

case = Case(
    schema="CREATE TABLE notes (id int PRIMARY KEY, content text);",
    policy="""
inbound."POST /notes".keep = ["query.id", "query.length"]
inbound."GET /notes".keep = ["query.id"]
shared.keep = ["body.length"]
table.notes.keep = ["id", "content"]
""",
    settings={"worker.worker-1": '{ buffer_bytes = "128MiB" }', "replay.sandboxes_per_shard": 1},
)


@case.add_route("POST /notes")
def create_note(request):
    length = int(request.query["length"]) if request.is_regressed else 1
    request.execute_sql(
        "INSERT INTO notes VALUES (%s, repeat('x', %s))", request.query["id"], length
    )
    return {}


@case.add_route("GET /notes")
def get_note(request):
    statement = "SELECT length(content) FROM notes WHERE id = %s"
    return dict(request.execute_sql(statement, request.query["id"])[0])


def test_case(cluster):
    from load_support import count_outcomes, send_in_parallel, watch_run

    def send_request(label, method, index):
        target = f"/notes?id={710_000 + index}" + f"&length={NOTE_BYTES}" * (method == "POST")
        return cluster.send_request(label, method, target, session=f"customer{index}")

    cluster.start_run()
    send_in_parallel(lambda index: send_request("write", "POST", index), SESSION_COUNT, 2, 200)
    samples = watch_run(cluster, SESSION_COUNT, SESSION_COUNT // 4, 3 * MAX_WORKER_MIB)
    peak_mib = max(sample.worker_mib for sample in samples)
    print(f"peak of the worker's own memory: {peak_mib} MiB")
    if peak_mib > MAX_WORKER_MIB:
        return f"at most {MAX_WORKER_MIB} MiB", f"{peak_mib} MiB"
    for index in range(0, SESSION_COUNT, SESSION_COUNT // READ_COUNT):
        send_request("read", "GET", index)
    cluster.wait_for_verdicts()
    expected = {"write": {"mismatch": SESSION_COUNT}, "read": {"mismatch": READ_COUNT}}
    return expected, count_outcomes(cluster)


case.run_test(test_case)

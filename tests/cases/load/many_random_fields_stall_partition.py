"""BOUND-5: responses with thousands of random fields stall their partition.

Trigger:  Five responses have 9,000 fields each, all with different names and a random UUID.
Expected: They match, for at most 60 s of the worker's CPU time.
Actual:   One has a verdict after 75 s of CPU time.
Cause:    `RoundResult::list_differences` (diff/src/profile/invariants.rs), `Round::assess` and others
          search a list of all deviations for each field, in each round.
Control:  Each has 9 fields.
"""

import uuid

from node_cluster import IS_CONTROL_RUN, Case

REQUEST_COUNT = 5
FIELD_COUNT = 9 if IS_CONTROL_RUN else 9000
MAX_CPU_SECONDS = 60

case = Case(
    policy='inbound."GET /codes".keep = ["query.*"]\nshared.keep = ["body.codes.*"]',
    settings={"replay.candidate": '"v1"'},
)


@case.add_route("GET /codes")
def list_codes(request):
    letters = str.maketrans("0123456789", "abcdefghij")
    indexes = range(int(request.query["start"]), int(request.query["end"]))
    return {"codes": {str(index).translate(letters): str(uuid.uuid4()) for index in indexes}}


def test_case(cluster):
    from load_support import count_outcomes, watch_run

    cluster.start_run()
    for start in range(0, REQUEST_COUNT * FIELD_COUNT, FIELD_COUNT):
        cluster.send_request("read", "GET", f"/codes?start={start}&end={start + FIELD_COUNT}")
    cpu_seconds = watch_run(cluster, REQUEST_COUNT, 2 * MAX_CPU_SECONDS)[-1].worker_cpu_seconds
    if cpu_seconds > MAX_CPU_SECONDS:
        return f"at most {MAX_CPU_SECONDS} CPU s", f"{cpu_seconds} CPU s"
    return {"read": {"match": REQUEST_COUNT}}, count_outcomes(cluster)


case.run_test(test_case)

"""TALLY-3: production's own version mismatches if a repeated call was dropped.

Trigger:  The service polls a provider's export twice. The first answer is 202. The second exceeds
          `max_body_bytes`, so its copy is dropped. `--control` makes the second answer small.
Expected: No mismatch: "a dropped call gives `incomplete_recording`".
Actual:   Every request is a `mismatch`, with a `repeated` call.
Cause:    `Round::has_unrecorded_call` (crates/diff/src/reexecution.rs) rules out a dropped recording
          for the repeat of any call with a status below 400, even a `GET`. A run needed no control.
"""

import json

from node_cluster import IS_CONTROL_RUN, Case, Response

case = Case(
    policy="""
[inbound."GET /statements/{statement_id}"]
keep = ["path.statement_id", "response.status"]
[outbound."GET /exports/{export_id}"]
keep = ["path.export_id", "response.amounts[]"]
""",
    settings={"capture.max_body_bytes": '"64KiB"'},
)
polled_ids = set()


@case.add_provider_route("GET /exports/{export_id}")
def get_export(request):
    if request.path_parameters["export_id"] not in polled_ids:
        polled_ids.add(request.path_parameters["export_id"])
        return Response({}, 202)
    return {"amounts": [1000] * (10 if IS_CONTROL_RUN else 20000)}


@case.add_route("GET /statements/{statement_id}")
def get_statement(request):
    target = f"/exports/{request.path_parameters['statement_id']}"
    while (status := request.call_provider("GET", target).status) == 202:
        pass
    return {"status": status}


def test_case(cluster):
    cluster.start_run("--candidate", "v1")
    for statement_id in range(1000, 1010):
        cluster.send_request("correct", "GET", f"/statements/{statement_id}")
    mismatch_count = cluster.finish_run()["correct"]["mismatch"]
    print("calls:", json.loads(cluster.run_command("ledger", "--json"))["cluster"]["calls"])
    return "0 mismatches", f"{mismatch_count} mismatches"


case.run_test(test_case)

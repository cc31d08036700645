"""LEAK-1: a JSON body of 4 KB makes the agent run out of memory, again after every restart.

Trigger: one request on any declared route, under the default policy. Its body has JSON inside a
string, 30 levels deep, and writes each quote as `\\u0022` and each backslash as `\\u005c`. The
service may reject it; it is copied anyway. The script limits the agent to 1 GiB (RLIMIT_DATA),
as a container would. Without a limit, 30 levels are masked to 2 GiB and 40 levels (8 KB) to 2
TiB, on the gateway's host.
Expected: the request is dropped as `masking_limit` ("more than 32 MiB in all of an exchange's
parts, embedded JSON and escaped text"), and the 20 ordinary requests after it are saved within
45 s, as they are after a body with 10 levels (--control).
Actual: the agent aborts, reads the same capture again after each restart, and saves none of
them.
Cause: `close_string` (crates/masking/src/format/json.rs:200) escapes the masked text of each
level with backslashes, which doubles its size at every level. `mask_value`
(crates/masking/src/walker.rs:182) charges only the input to `nested_byte_budget`, and that
grows quadratically."""

import resource
import time

from cluster import Response
from masking_cluster import Case, Result, has_control_flag

ORDINARY_REQUEST_COUNT = 20
TIMEOUT_SECONDS = 45
MAX_AGENT_BYTES = 1 << 30
case = Case(policy='[inbound."POST /notes"]\n')


@case.add_route("POST /notes")
def create_note(request):
    return Response({}, 201)


def build_nested_json(level_count):
    text = "x"
    for _ in range(level_count):
        text = '["' + text.replace("\\", "\\u005c").replace('"', "\\u0022") + '"]'
    return text


def test_case(cluster):
    def get_saved_count():
        return cluster.get_ledger()["cluster"]["saved"]

    # An agent that `shadowtee up` restarts inherits the limit from it.
    for process_id in (cluster.shadow_process.pid, cluster.find_agent_process_id()):
        resource.prlimit(process_id, resource.RLIMIT_DATA, (MAX_AGENT_BYTES, MAX_AGENT_BYTES))
    body = build_nested_json(10 if has_control_flag() else 30)
    cluster.send_request("nested", "POST", "/notes", body, {"content-type": "application/json"})
    time.sleep(1)
    for index in range(ORDINARY_REQUEST_COUNT):
        cluster.send_request("after", "POST", "/notes", {"text": f"after {index}"})
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while get_saved_count() < ORDINARY_REQUEST_COUNT and time.monotonic() < deadline:
        time.sleep(1)
    saved_count = get_saved_count()
    abort_count = (
        (cluster.directory / "data/output/agent.local.log")
        .read_text()
        .count("memory allocation of")
    )
    print(f"request body: {len(body)} bytes; ledger: {cluster.get_ledger()['cluster']}")
    raise Result(
        saved_count >= ORDINARY_REQUEST_COUNT and abort_count == 0,
        f"at least {ORDINARY_REQUEST_COUNT} captures saved, 0 aborts",
        f"{saved_count} saved, {abort_count} aborts",
    )


case.run_test(test_case)

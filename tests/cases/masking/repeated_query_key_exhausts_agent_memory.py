"""LEAK-2: a JSON body that repeats the key `query` makes the agent allocate the product of two
of its sizes.

Trigger: one request of 300 KB on any declared route, under the default policy: `{"query":"{a}`
with 200,000 spaces, and then 10,000 times `"query":0`. The service may reject the request; it
is copied anyway. The sizes are chosen to be harmless: the same shape with 1 MB would be masked
to 25 GB, and with the default `max_body_bytes` to 1.7 TB, on the production gateway's host.
Expected: masking stays within its limit of 32 MiB for a body, and the agent's peak resident
size below 512 MiB, as it does when the repeated key is `other` (--control).
Actual: the peak rises from 21 to 3,836 MiB. The agent then saves a record that no reader can
decode (above 256 MiB), so that `scan` exits with 2 and `capture export` with 1 until retention
removes it.
Cause: `write_requests` (crates/masking/src/format/graphql/parameters.rs:124-127) writes the
whole masked document for every member named `query`, without `count_nested_bytes`.
`write_query_string` (same file, line 230) and the `name` parameter of a multipart part
(crates/masking/src/format/multipart.rs:124) repeat a masked value in the same way.
"""

import time
from pathlib import Path

from cluster import Response, wait_until
from masking_cluster import Case, Result, has_control_flag

MAX_PEAK_BYTES = 512 << 20
case = Case(policy='[inbound."POST /notes"]\n')


@case.add_route("POST /notes")
def create_note(request):
    return Response({}, 400)


def read_peak_bytes(process_directory):
    return 1024 * int((process_directory / "status").read_text().split("VmHWM:")[1].split()[0])


def test_case(cluster):
    def is_settled():
        ledger = cluster.get_ledger()["cluster"]
        return ledger["saved"] + sum(ledger["dropped"].values()) >= 1

    agent_directory = Path(f"/proc/{cluster.find_agent_process_id()}")
    initial_bytes = read_peak_bytes(agent_directory)
    key = "other" if has_control_flag() else "query"
    body = '{"query":"{a}' + " " * 200_000 + '"' + f',"{key}":0' * 10_000 + "}"
    cluster.send_request("note", "POST", "/notes", body, {"content-type": "application/json"})
    wait_until(is_settled, "the request to be saved or dropped", 120)
    time.sleep(5)
    peak_bytes = read_peak_bytes(agent_directory)
    print(f"request body: {len(body)} bytes; ledger: {cluster.get_ledger()['cluster']}")
    raise Result(
        peak_bytes < MAX_PEAK_BYTES,
        f"the agent's peak resident size stays below {MAX_PEAK_BYTES >> 20} MiB",
        f"it rose from {initial_bytes >> 20} to {peak_bytes >> 20} MiB",
    )


case.run_test(test_case)

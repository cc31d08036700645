"""DELTA-5: `up` activates a new key while a replay needs the old one, so that run never ends.

Trigger: the live run is stopped, a replay of its range is under way, and `up` restarts with a new key.
Expected: `up` refuses the key, as `apply` does, or the replay finishes.
Cause: only `apply` calls `check_run_keys` (crates/shadowtee/src/commands/apply.rs).
--control: the same steps with the same key.
"""

import json
import time

from cluster import IS_CONTROL, stop_process
from user_cluster import Case, exit_with_result

case = Case('inbound."GET /items".keep = ["response.price"]')


@case.add_route("GET /items")
def get_item(_request):
    return {"price": 5}


def test_case(cluster):
    for _ in range(20):
        cluster.send_request("item", "GET", "/items")
        time.sleep(0.2)
    cluster.run_command("run", "stop", "--wait")
    cluster.run_command("run", "start", "--range-of", "1", "--speed", "0.2")
    stop_process(cluster.shadow_process, 60)
    if not IS_CONTROL:
        (cluster.directory / "masking.key").unlink()
        cluster.run_command("key", "generate", "masking.key")
    if error_output := cluster.start_shadow():
        print(error_output)
        exit_with_result(True, "run 2" in error_output)
    deadline, state = time.monotonic() + 90, None
    while state != "finished" and time.monotonic() < deadline:
        time.sleep(1)
        state = json.loads(cluster.run_command("run", "list", "--json"))[1]["state"]
    print(json.loads(cluster.run_command("status", "--json"))["problems"])
    exit_with_result("finished", state)


case.run_test(test_case)

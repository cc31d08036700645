"""CONNECT-21: if tee and agent both end, `gateway_lost` is exact after a normal exit whose
counter file is read.

Trigger: the agent stops, Envoy serves 10 more requests and exits normally on SIGTERM, and the
agent starts again. A host or pod that stops both in that order does this.
Expected: copied = 30, of which 10 are `gateway_lost`.
Actual: copied = 16,414, with 16,394 `gateway_lost`: the bound for a killed tee. `envoy --mode
validate` while the agent is down adds 16,384 in the same way.
Cause: the tee writes `is_final` only in `Drop for Shared`
(crates/tee/src/producer/tee.rs:157-161), and the module keeps it in a static that is never
dropped (crates/envoy-module/src/config.rs:17).

--control uses the built-in gateway in Envoy's place.
"""

import subprocess
import time

from cluster import Case, is_listening, wait_until
from cluster_fixture import IS_CONTROL, remove_builtin_proxies, run_case, start_envoy

case = Case(
    policy="""
[inbound."GET /menu"]
"""
)
remove_builtin_proxies()


@case.add_route("GET /menu")
def get_menu(request):
    return {"item_count": 7}


def test_case(cluster):
    def start_node(*arguments):
        return cluster.start_process([cluster.binary, *arguments], stderr=subprocess.DEVNULL)

    def stop_process(process):
        process.terminate()
        assert process.wait(60) == 0, f"{process.args[:2]} exited with {process.returncode}"

    def send_requests(request_count):
        for _ in range(request_count):
            assert cluster.send_request("menu", "GET", "/menu").status == 200

    start_node("controller", "--name", "controller-1")
    for index in (1, 2, 3):
        start_node("log", "--name", f"log-{index}")
    wait_until(lambda: is_listening(cluster.ports["controller"]), "the controller")
    cluster.run_command("apply")
    agent = start_node("agent", "--name", "local")
    time.sleep(4)
    if IS_CONTROL:
        gateway = start_node(
            "gateway",
            "--listen",
            f"127.0.0.1:{cluster.ports['gateway']}",
            "--agent-socket",
            "tee.sock",
            "--upstream",
            f"http://127.0.0.1:{cluster.ports['service']}",
        )
        time.sleep(3)
    else:
        gateway = start_envoy(cluster)
    send_requests(20)
    wait_until(lambda: cluster.get_ledger()["cluster"]["saved"] == 20, "20 saved captures")
    stop_process(agent)
    send_requests(10)
    time.sleep(1)
    stop_process(gateway)
    start_node("agent", "--name", "local")
    wait_until(
        lambda: not list((cluster.directory / "tee.counters").iterdir()),
        "the agent to report the counter file",
        120,
    )
    time.sleep(3)
    ledger = cluster.get_ledger()["cluster"]
    return (
        ledger["copied"] == 30,
        "copied 30, gateway_lost 10",
        f"copied {ledger['copied']}, dropped {ledger['dropped']}",
    )


run_case(case, test_case, starts_shadow=False)

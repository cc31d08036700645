"""Installs the chart, runs its pods, replays traffic through them and monitors them.

Run it with `make deploy-test`, which provides a network namespace and the programs.
"""

import json
import socket
import sys
import tempfile
from contextlib import ExitStack
from pathlib import Path
from urllib.request import urlopen

from . import monitoring
from .control_plane import get_object, start_control_plane
from .pod_runner import PodRunner, get_pod_address, resolve_service_names
from .support import DEPLOY_DIRECTORY, run_command, start_process, wait_until
from .units import check_units

CHART = DEPLOY_DIRECTORY / "helm/shadowtee"
SERVICE_PATH = Path(__file__).with_name("service.py")
POD_COUNT = 8
CONFIG = f"""capture.allow_swap = true
storage.closing_lag = "3s"
replay.candidate = "v2"
replay.control = "v1"
[service.v1]
command = ["/usr/bin/python3", "{SERVICE_PATH}"]
mounts = ["{SERVICE_PATH}"]
port = 9000
[service.v2]
command = ["/usr/bin/python3", "{SERVICE_PATH}"]
mounts = ["{SERVICE_PATH}"]
port = 9000
environment.IS_CANDIDATE = "1"
"""
GATEWAY_CONFIG = """
[agent.local]
idle_priority = false
[gateway.edge]
listen = "127.0.0.1:8080"
upstream = "http://127.0.0.1:9000"
agent = "local"
"""


def install_chart(directory: Path, config: str, *options: str) -> None:
    (directory / "values.json").write_text(json.dumps({"shardCount": 2, "config": config}))
    values = f"--values={directory}/values.json"
    run_command("helm", "upgrade", "--install", "shadow", CHART, values, *options)


def create_secrets(directory: Path) -> None:
    run_command("shadowtee", "init", directory)
    for name, source in (("credentials", "credentials"), ("key", "masking.key")):
        create = ("kubectl", "create", "secret", "generic", f"shadowtee-{name}")
        run_command(*create, f"--from-file={directory / source}")


def start_gateway_host(stack: ExitStack, directory: Path) -> str:
    """Starts production, an agent and a gateway. Returns the `--config` option of that host."""
    config = get_object("configmap/shadow")["data"]["shadowtee.toml"]
    for prefix in ("/run/shadowtee/key", "/run/shadowtee", "/var/lib/shadowtee"):
        config = config.replace(prefix, str(directory))
    (directory / "shadowtee.toml").write_text(resolve_service_names(config) + GATEWAY_CONFIG)
    (directory / "policy.toml").write_text('[inbound."GET /a"]\n[inbound."GET /refused"]\n')
    option = f"--config={directory}/shadowtee.toml"
    run_command("shadowtee", "apply", option)
    start_process(stack, directory / "service.log", sys.executable, SERVICE_PATH)
    for role, name in (("agent", "local"), ("gateway", "edge")):
        start_process(stack, directory / f"{role}.log", "shadowtee", role, option, f"--name={name}")
    return option


def check_monitoring(stack: ExitStack, directory: Path, config_option: str) -> None:
    targets = [f"{get_pod_address(f'shadow-controller-{index}')}:7490" for index in range(3)]
    monitoring.start_prometheus(stack, directory, targets)
    wait_until("the cluster is healthy", lambda: run_command("shadowtee", "status", config_option))
    run_command("shadowtee", "run", "start", config_option)

    def has_match() -> bool:
        urlopen("http://127.0.0.1:8080/a").close()
        return bool(monitoring.run_query('shadowtee_run_verdicts_total{verdict="match"} > 0'))

    wait_until("a request has matched", has_match)
    wait_until("all controllers are scraped", lambda: monitoring.run_query("sum(up) == 3"))
    # Requests that preceded the agent's first lease were dropped.
    expected_alerts = {"ShadowteeDroppingCaptures"}
    wait_until("no alert is active", lambda: monitoring.list_active_alerts() <= expected_alerts)
    urlopen("http://127.0.0.1:8080/refused").close()
    wait_for_alert("ShadowteeCandidateRefused")
    assert not monitoring.list_unhealthy_rules(), monitoring.list_unhealthy_rules()
    assert not monitoring.list_missing_metrics(), monitoring.list_missing_metrics()
    for expression in monitoring.list_dashboard_queries():
        monitoring.run_query(expression)


def wait_for_alert(name: str) -> None:
    wait_until(f"{name} is active", lambda: name in monitoring.list_active_alerts())


def evict_pod(directory: Path, name: str) -> bool:
    """Returns False if the disruption budget refuses the eviction."""
    eviction = {"apiVersion": "policy/v1", "kind": "Eviction", "metadata": {"name": name}}
    (directory / "eviction.json").write_text(json.dumps(eviction))
    path = f"/api/v1/namespaces/default/pods/{name}/eviction"
    try:
        run_command("kubectl", "create", f"--raw={path}", f"--filename={directory}/eviction.json")
    except RuntimeError as error:
        if "disruption budget" not in str(error):
            raise
        return False
    return True


def check_disruption_budget(directory: Path, pods: PodRunner) -> None:
    """A replica that runs, but cannot rejoin because its peers are paused, counts as disrupted."""
    wait_until("the first eviction", lambda: evict_pod(directory, "shadow-log-0"))
    pods.stop_container("shadow-log-0")
    wait_for_alert("ShadowteeNodeSilent")
    pod = wait_until("the pod is recreated", lambda: get_object("pod/shadow-log-0"))
    with pods.pause_containers("shadow-log-1", "shadow-log-2"):
        container = pods.containers["shadow-log-0"] = pods.start_container(pod)
        address = (get_pod_address("shadow-log-0"), 7400)
        wait_until("the replica listens", lambda: socket.create_connection(address)).close()
        pods.report_status(pod, container)
    assert not container.is_ready
    assert not evict_pod(directory, "shadow-log-1")
    wait_until("all pods are ready", lambda: len(pods.synchronize_pods()) == POD_COUNT)
    wait_until("the second eviction", lambda: evict_pod(directory, "shadow-log-1"))


def check_upgrade(directory: Path) -> None:
    """A new `config` replaces the pods, and the API server accepts the optional values."""

    def list_checksums() -> set[str]:
        templates = [item["spec"]["template"] for item in get_object("statefulsets")["items"]]
        return {template["metadata"]["annotations"]["checksum/config"] for template in templates}

    def get_container(role: str) -> dict[str, dict[str, object]]:
        return dict(get_object(f"pod/shadow-{role}-0")["spec"]["containers"][0])

    worker = get_container("worker")
    assert worker["securityContext"]["appArmorProfile"] == {"type": "Unconfined"}
    assert "limits" in worker["resources"]
    old_checksums = list_checksums()
    options = ("--set=roles.snapshot.replicas=1", "--set=appArmorProfile=shadowtee")
    install_chart(directory, CONFIG.replace("3s", "4s"), *options)
    assert not list_checksums() & old_checksums
    snapshot = wait_until("the snapshot pod exists", lambda: get_container("snapshot"))
    expected_profile = {"type": "Localhost", "localhostProfile": "shadowtee"}
    assert snapshot["securityContext"]["appArmorProfile"] == expected_profile


def run_checks(directory: Path) -> None:
    check_units(directory)
    with ExitStack() as stack:
        start_control_plane(stack, directory)
        create_secrets(directory)
        install_chart(directory, CONFIG)
        pods = PodRunner(directory)
        stack.callback(pods.stop_containers)
        wait_until("all pods are ready", lambda: len(pods.synchronize_pods()) == POD_COUNT)
        check_monitoring(stack, directory, start_gateway_host(stack, directory))
        check_disruption_budget(directory, pods)
        check_upgrade(directory)


def main() -> None:
    assert [name for _, name in socket.if_nameindex()] == ["lo"], "use `make deploy-test`"
    run_command("ip", "link", "set", "lo", "up")
    with tempfile.TemporaryDirectory() as path:
        Path(path).chmod(0o755)
        try:
            run_checks(Path(path))
        except Exception:
            for log_path in sorted(Path(path).glob("*.log")):
                print(f"--- {log_path.name}\n{log_path.read_text()[-600:]}", file=sys.stderr)
            raise
    print(json.dumps({"passed": True}))


main()

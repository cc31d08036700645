"""OPERATOR-9: after a restore of both the controller and the log, an agent without a cache takes the backup's policy.

Trigger:  The controller and the log are backed up, and the operator applies a policy without a wrong `keep`.
          Both are restored. The gateway's agent has lost its cache, and another agent has kept it.
Expected: No capture has the value in clear.
Actual:   That agent masks with the backup's policy, and the log saves the field in clear.
Cause:    The controller sent its settings to any agent that asked, also while another had a later policy.
Control:  The nodes restart without the restore.
"""

import shutil
import time

from deployment import IS_CONTROL, ITEM_POLICY, Deployment, run_check, wait_until

PERMISSIVE_POLICY = ITEM_POLICY.replace('"path.item_id"', '"path.item_id", "query.label"')
CLEAR_VALUE = "Morag-Abernethy"
NODES = [("log", "log-1"), ("controller", "controller-1")]


def copy_stopped_nodes(deployment: Deployment, source: str, destination: str) -> None:
    for role, name in NODES:
        deployment.stop_node(name)
        shutil.rmtree(deployment.directory / destination / role, ignore_errors=True)
        shutil.copytree(
            deployment.directory / source / role, deployment.directory / destination / role
        )
    for node in NODES:
        deployment.start_node(*node)
    for node in NODES:
        deployment.wait_until_ready(*node)


def count_captures(deployment: Deployment, text: str) -> int:
    """Send 20 requests, and count `text` in all saved captures."""
    for index in range(20):
        deployment.send_request("GET", f"/items/1?label={CLEAR_VALUE}", f"s{index}")
        time.sleep(0.2)
    time.sleep(3)
    return deployment.run_command("capture", "export").stdout.count(text)


def check_policy() -> tuple[bool, str, str]:
    settings = {"worker.worker-1": None, "agent.other.idle_priority": False}
    with Deployment(settings, PERMISSIVE_POLICY, log_count=1) as deployment:
        deployment.start_cluster()
        copy_stopped_nodes(deployment, "data", "backup")
        (deployment.directory / "policy.toml").write_text(ITEM_POLICY)
        deployment.run_command("apply")
        cache_path = deployment.directory / "data/agent/other/settings.json"
        wait_until(lambda: "query.label" not in cache_path.read_text(), "the corrected policy")
        deployment.stop_node("local")
        (deployment.directory / "data/agent/local/settings.json").unlink()
        copy_stopped_nodes(deployment, "backup", "unused" if IS_CONTROL else "data")
        deployment.start_node("agent", "local")
        clear_count = count_captures(deployment, CLEAR_VALUE)
        deployment.run_command("apply")
        has_resumed = count_captures(deployment, "label") > clear_count
        return (
            (clear_count, has_resumed) == (0, True),
            "0 captures with the clear value, and others after `apply`",
            f"{clear_count}, and {has_resumed}",
        )


run_check(check_policy)

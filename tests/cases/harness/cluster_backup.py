"""Backs up and restores both the controller and the log of a `Deployment`."""

import shutil
import time

from deployment import ITEM_POLICY, Deployment

PERMISSIVE_POLICY = ITEM_POLICY.replace('"path.item_id"', '"path.item_id", "query.label"')
CLEAR_VALUE = "Morag-Abernethy"
NODES = [("log", "log-1"), ("log", "log-2"), ("log", "log-3"), ("controller", "controller-1")]


def copy_stopped_nodes(deployment: Deployment, source: str, destination: str) -> None:
    for _, name in NODES:
        deployment.stop_node(name)
    for role in ("log", "controller"):
        shutil.rmtree(deployment.directory / destination / role, ignore_errors=True)
        shutil.copytree(
            deployment.directory / source / role, deployment.directory / destination / role
        )
    for node in NODES:
        deployment.start_node(*node)
    for node in NODES:
        deployment.wait_until_ready(*node)


def count_clear_values(deployment: Deployment) -> int:
    """Send 20 requests, and count `CLEAR_VALUE` in all saved captures."""
    time.sleep(8)
    for index in range(20):
        deployment.send_request("GET", f"/items/1?label={CLEAR_VALUE}", f"s{index}")
    time.sleep(4)
    return deployment.run_command("capture", "export").stdout.count(CLEAR_VALUE)

"""Grows a log from one node to three, and lets the emptied first node form a second group."""

import shutil

from log_cluster import get_port, wait_until

REQUEST_COUNT, NEW_NAMES = 20, ("log-2", "log-3")


def start_duplicate_group(cluster, keeps_disk=False):
    """Leave log-1 as the only running log node, with `original.toml`, which lists no other."""
    shutil.copy(cluster.directory / "shadowtee.toml", cluster.directory / "original.toml")
    cluster.start_all()
    cluster.send_requests("one", REQUEST_COUNT)
    cluster.wait_for_settlement()
    for name in NEW_NAMES:
        cluster.settings[f"log.{name}.address"] = f'"127.0.0.1:{get_port(name)}"'
    cluster.write_configuration()
    for name in NEW_NAMES:
        cluster.start_node(name)
    wait_until(lambda: cluster.run_command("shard", "rebalance").returncode == 0, "the rebalance")
    for name in ("controller-1", "agent-1", "log-1", *NEW_NAMES):
        cluster.stop_node(name)
    if not keeps_disk:
        shutil.rmtree(cluster.get_node_directory("log-1"))
    cluster.start_node("log-1", "--config", "original.toml")

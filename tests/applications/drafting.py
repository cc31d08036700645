"""Gets a service's policy and session key from `shadowtee setup`, without an edit."""

import signal
import time
import tomllib
from typing import Any

from cluster import ServiceCluster
from harness.cluster import write_fixed_key
from harness.host import STARTUP_TIMEOUT_SECONDS, show_progress
from replay.measure import CALL_WINDOW_SECONDS

SETUP_TIMEOUT_SECONDS = 1800


def run_setup(cluster: ServiceCluster) -> None:
    """Run `setup` on a sample of the traffic, which writes policy.toml and edits shadowtee.toml."""
    show_progress("  sampling traffic for the draft")
    del cluster.config["capture"]["session_key"]
    cluster.write_config()
    write_fixed_key(cluster.directory)
    process = cluster.host.start("setup", cluster.program, "setup", "--duration=1h")
    log_path = cluster.directory / "setup.log"
    tee_count = len(cluster.config["gateway"]) + len(cluster.config["recorder"])
    deadline = time.monotonic() + STARTUP_TIMEOUT_SECONDS
    while f"from {tee_count} tees" not in log_path.read_text():
        if process.poll() is not None or time.monotonic() > deadline:
            raise RuntimeError(f"setup does not sample {tee_count} tees:\n{log_path.read_text()}")
        time.sleep(0.2)
    cluster.service.send_traffic(cluster.gateway_urls, True)
    time.sleep(CALL_WINDOW_SECONDS)
    process.send_signal(signal.SIGINT)
    if process.wait(SETUP_TIMEOUT_SECONDS) != 0:
        raise RuntimeError(f"setup exited with {process.returncode}:\n{log_path.read_text()}")
    cluster.config = tomllib.loads((cluster.directory / "shadowtee.toml").read_text())


def describe_draft(cluster: ServiceCluster) -> dict[str, Any]:
    text = (cluster.directory / "policy.toml").read_text()
    return {
        "draft_line_count": len(text.splitlines()),
        "draft_decision_count": len(tomllib.loads(text).get("decision", {})),
    }

"""Checks a regression twice: outside any sandbox against the real provider, and with the gate."""

import collections
import os

import cluster
from case_support import allocate_port
from user_cluster import HarnessError


def check_rejected_regression(running_cluster, requests):
    """`requests` has (label, target, body) of POST requests. Production must answer each with 200,
    and v2, when it calls the provider itself, must not."""
    port = allocate_port()
    environment = {
        **running_cluster.case.environment,
        "SERVICE_VERSION": "v2",
        "IS_CONTROL": str(int(cluster.IS_CONTROL)),
        "RECORDER_PORT": str(running_cluster.ports["provider"]),
    }
    script = os.path.join(running_cluster.directory, "service/case.py")
    command = [cluster.SYSTEM_PYTHON, "-B", script, "--serve", str(port)]
    running_cluster.start_process(command, env=environment)
    cluster.wait_until(lambda: cluster.is_listening(port), "v2 outside the sandbox")
    statuses = collections.Counter(
        (
            running_cluster.send_request(label, "POST", target, body).status,
            cluster.send_request(port, "POST", target, body).status,
        )
        for label, target, body in requests
    )
    print(f"statuses of (production, v2) with the real provider: {dict(statuses)}")
    if any(production != 200 or regressed == 200 for production, regressed in statuses):
        raise HarnessError("the provider must accept production's calls and reject those of v2")
    running_cluster.check_regression()

"""Derives the expected verdicts from v2's behavior outside any sandbox, with the real provider."""

import collections
import os

import cluster
from case_support import allocate_port
from user_cluster import HarnessError, exit_with_result

REQUEST_COUNT = 10


def start_real_candidate(running_cluster):
    """Start v2 outside any sandbox, and return its port."""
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
    return port


def check_candidate(running_cluster, builders):
    """`builders` maps a label to a function from an index to the (body, headers) of `POST /LABEL`.

    A label must be a mismatch if the real v2 answers it differently than production, and else a match."""
    port, expected = start_real_candidate(running_cluster), {}
    for label, build_request in builders.items():
        for index in range(REQUEST_COUNT):
            production = running_cluster.send_request(
                label, "POST", f"/{label}", *build_request(index)
            )
            candidate = cluster.send_request(port, "POST", f"/{label}", *build_request(index))
            if production.status != 200:
                raise HarnessError(f"production answered {label} with {production.status}")
            is_equal = (production.status, production.body) == (candidate.status, candidate.body)
            expected.setdefault(label, collections.Counter())[
                "match" if is_equal else "mismatch"
            ] += 1
        print(
            f"{label}: production {production.body}; the real v2 {candidate.status} {candidate.body}"
        )
    outcomes = running_cluster.replay_traffic("v2")
    has_regression = any(counter["mismatch"] for counter in expected.values())
    exit_with_result(
        {label: dict(it) for label, it in expected.items()} | {"gate": int(has_regression)},
        {label: dict(it) for label, it in outcomes.items()} | {"gate": running_cluster.run_gate()},
    )

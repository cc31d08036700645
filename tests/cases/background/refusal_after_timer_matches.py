"""REFUSAL-1: a request that waits for a timer matches despite a refused connection, if a job tries that destination too.

Trigger:  v2 sleeps, and then connects to an undeclared port before it responds. One of its threads connects there every second.
Expected: every request is a mismatch.
Actual:   they match. The gate fails.
Baseline: v2 connects without sleeping.
"""

import contextlib
import socket
import threading
import time

from baseline_checks import CANDIDATE_V2, check_wrong_candidate, declare_routes, select_labels
from cluster import Request
from user_cluster import Case

LABELS = select_labels("after_timer")
case = Case(declare_routes(LABELS), CANDIDATE_V2)


def send_metric():
    with contextlib.suppress(OSError):
        socket.create_connection(("127.0.0.1", 8125)).close()


def send_heartbeats():
    while True:
        time.sleep(1)
        send_metric()


@case.add_route("POST /{label}")
def create_order(request):
    if request.path_parameters["label"] != "baseline":
        time.sleep(0.01)
    if request.is_regressed:
        send_metric()
    return {}


def test_case(cluster):
    for label in LABELS * 4:
        cluster.send_request(label, "POST", f"/{label}")
    check_wrong_candidate(cluster)


if Request.is_regressed:
    threading.Thread(target=send_heartbeats, daemon=True).start()
case.run_test(test_case)

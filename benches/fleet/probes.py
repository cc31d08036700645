"""Requests that the observer sends through the gateways, on a route of their own."""

import http.client
import json
import random
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from fleet.schedule import Phase, sleep_until
from fleet.topology import ECHO_PORTS

PROBE_ROUTE = "POST /probes/{probe_id}"
CUSTOMER_KEY = "customer-4711"
CUSTOMER = {"name": "Ishbel Rennie", "email": "ishbel@mail.test", "phone": "+447700900123"}
SESSION_REQUEST_COUNT = 10
SESSIONS_PER_SECOND = 20
THINK_SECONDS = 0.1
THREAD_COUNT = 128


def send_probe(host: str, probe_id: int, session_key: str) -> bool:
    """Returns whether the response was correct."""
    body = json.dumps(CUSTOMER).encode()
    headers = {"x-customer-id": session_key, "content-type": "application/json"}
    connection = http.client.HTTPConnection(host, ECHO_PORTS.gateway, timeout=5)
    try:
        connection.request("POST", f"/probes/{probe_id}", body, headers)
        return connection.getresponse().read() == body
    except (OSError, http.client.HTTPException):
        return False
    finally:
        connection.close()


def send_customer_probes(hosts: list[str]) -> int:
    """Sends one customer's request through each host, with the host's index as `probe_id`.

    Returns the number of errors.
    """
    with ThreadPoolExecutor(THREAD_COUNT) as pool:
        results = pool.map(send_probe, hosts, range(len(hosts)), [CUSTOMER_KEY] * len(hosts))
        return sum(not is_correct for is_correct in results)


def send_sessions(gateways: list[str], phase: Phase) -> dict[str, Any]:
    """Sends short sessions throughout `phase`. Each request goes through a random gateway."""

    def send_session(index: int) -> list[tuple[str, bool]]:
        sleep_until(phase.start_time + index / SESSIONS_PER_SECOND)
        results = []
        for host in random.choices(gateways, k=SESSION_REQUEST_COUNT):
            results.append((host, send_probe(host, index, f"{phase.name}-{index}")))
            time.sleep(THINK_SECONDS)
        return results

    session_count = (phase.seconds - 2) * SESSIONS_PER_SECOND
    with ThreadPoolExecutor(THREAD_COUNT) as pool:
        sessions = pool.map(send_session, range(session_count))
        requests = [request for session in sessions for request in session]
    return {
        "request_count": len(requests),
        "error_count": sum(not is_correct for _, is_correct in requests),
        "counts_by_gateway": Counter(host for host, _ in requests),
    }

"""One process of users, who record every request. Usage: clients.py INDEX SEED RATE

It sends RATE requests per second until SIGTERM, and writes a journal for each user.
"""

import json
import random
import signal
import socket
import sys
import threading
import time
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple, TextIO

from faults import workload
from faults.wire import Connection

USER_RATE = 25
# A user interleaves this many sessions. The first is 128 times as busy as the last, so some
# sessions last for a second and others span several faults.
SESSION_WEIGHTS = [2.0**-index for index in range(8)]
# The share of requests that follow the session's previous response at once.
BURST_RATIO = 0.2
TIMEOUT_SECONDS = 30
BODY = json.dumps(workload.SENSITIVE_VALUES)


class Request(NamedTuple):
    """Times are monotonic seconds."""

    request_id: str
    gateway: str
    # `ok`, `wrong`, `call_failed`, `no_response`, or `not_sent` if the connection was refused.
    outcome: str
    connect_time: float
    start_time: float
    end_time: float


def read_requests(directory: Path) -> Iterator[Request]:
    for path in directory.glob("client-*.journal"):
        with path.open() as lines:
            for request_id, gateway, outcome, *times in map(str.split, lines):
                names = sys.intern(gateway), sys.intern(outcome)
                yield Request(request_id, *names, *map(float, times))


def count_answers(directory: Path) -> int:
    """Returns how many correct responses the gateways have returned so far."""
    journals = (path.read_bytes() for path in directory.glob("client-*.journal"))
    return sum(text.count(b" ok ") for text in journals if b" edge-" in text[:100])


def format_customer(session: str) -> str:
    return f"customer{session}"


class User:
    def __init__(self, name: str, seed: int, gateways: list[str], journal: TextIO) -> None:
        self.name, self.gateways, self.journal = name, gateways, journal
        self.random = random.Random(f"{seed} {name}")
        self.connections: dict[str, tuple[Connection, float]] = {}
        self.session_count = 0

    def start_session(self) -> tuple[str, int]:
        """Returns a new session's name and the index of its next step."""
        self.session_count += 1
        return f"{self.name}s{self.session_count}", 0

    def exchange(self, connection: Connection, session: str, step: str) -> str:
        headers = {
            "host": "shop.test",
            "x-request-id": f"{session}-{step}",
            "x-customer-id": format_customer(session),
            "x-contact": workload.SENSITIVE_VALUES["email"],
        }
        if step in workload.WRITE_STEPS:
            connection.send_message("POST /history HTTP/1.1", headers, BODY)
        else:
            name = workload.SENSITIVE_VALUES["name"]
            connection.send_message(f"GET /history?name={name} HTTP/1.1", headers)
        response = connection.read_message()
        body = json.loads(response.body) if response.start_line[1] == "200" else {}
        if body.get("history") != workload.list_writes(step) or "disclosed" in body:
            return "wrong"
        return "ok" if body.get("is_charged", True) else "call_failed"

    def send_request(self, session: str, step: str) -> str:
        gateway = self.random.choice(self.gateways)
        address = (workload.PRODUCTION_ADDRESS, workload.SERVICE_PORT)
        if gateway != workload.NO_GATEWAY:
            address = (workload.ADDRESSES[gateway], workload.PROXY_PORT)
        outcome = "not_sent"
        start_time = connect_time = time.monotonic()
        try:
            if gateway not in self.connections:
                stream = socket.create_connection(address, TIMEOUT_SECONDS)
                self.connections[gateway] = Connection(stream), start_time
            connection, connect_time = self.connections[gateway]
            outcome = "no_response"
            outcome = self.exchange(connection, session, step)
        except OSError:
            if gateway in self.connections:
                self.connections.pop(gateway)[0].close()
        times = f"{connect_time:.6f} {start_time:.6f} {time.monotonic():.6f}"
        self.journal.write(f"{session}-{step} {gateway} {outcome} {times}\n")
        return outcome

    def send_traffic(self, stop_event: threading.Event) -> None:
        """Keeps to a fixed schedule, and catches up with it after a delay."""
        sessions = [self.start_session() for _ in SESSION_WEIGHTS]
        due_time, index = time.monotonic() + self.random.random(), 0
        while not stop_event.is_set():
            due_time += 1 / USER_RATE
            if self.random.random() >= BURST_RATIO:
                time.sleep(max(0, due_time - time.monotonic()))
                [index] = self.random.choices(range(len(sessions)), SESSION_WEIGHTS)
            session, step_index = sessions[index]
            while (outcome := self.send_request(session, workload.STEPS[step_index])) == "not_sent":
                time.sleep(0.001)
            # Without a response, the row is unknown, so the session cannot continue.
            is_finished = outcome in ("no_response", "wrong") or step_index + 1 == len(
                workload.STEPS
            )
            sessions[index] = self.start_session() if is_finished else (session, step_index + 1)


def main(index: int, seed: int, rate: int) -> None:
    stop_event = threading.Event()
    signal.signal(signal.SIGTERM, lambda *_: stop_event.set())
    # The last user is the control: it shows when the machine, and not a gateway, is slow.
    gateway_lists = [workload.GATEWAY_NAMES] * (rate // USER_RATE) + [[workload.NO_GATEWAY]]

    def run_user(name: str, gateways: list[str]) -> None:
        with Path(f"client-{name}.journal").open("w", buffering=1) as journal:
            User(name, seed, gateways, journal).send_traffic(stop_event)

    threads = [
        threading.Thread(target=run_user, args=(f"p{index}u{user_index}", gateways))
        for user_index, gateways in enumerate(gateway_lists)
    ]
    for thread in threads:
        thread.start()
    while not stop_event.is_set():
        time.sleep(0.1)
    for thread in threads:
        thread.join()


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))

"""The service under test, and its provider. Usage: service.py production|control|candidate|provider

Production and the provider append what they do to a journal in the working directory.
"""

import contextlib
import json
import os
import queue
import socket
import sys
import threading
import time
from collections.abc import Callable
from typing import Any

from psycopg import pq

from faults import workload
from faults.wire import Connection, Message

DATABASE_CONNECTION_COUNT = 4
PROBE_INTERVAL_SECONDS = 2
WRITE_STATEMENT = b"""
    INSERT INTO histories VALUES ($1, $2, $3, current_setting('application_name'))
    ON CONFLICT (customer) DO UPDATE
    SET history = histories.history || excluded.history, writer = excluded.writer
    RETURNING history"""
READ_STATEMENT = b"SELECT history FROM histories WHERE customer = $1"
PROVIDER_ADDRESS = (workload.PRODUCTION_ADDRESS, workload.PROVIDER_PORT)
RECORDER_ADDRESS = (workload.ADDRESSES[workload.RECORDER_NAME], workload.PROXY_PORT)

Handler = Callable[[Message], dict[str, Any]]


def call_provider(address: tuple[str, int], headers: dict[str, str], body: str) -> bool:
    """Sends one call, without a retry, and returns whether it succeeded."""
    try:
        with contextlib.closing(Connection(socket.create_connection(address, 30))) as connection:
            headers = headers | {"host": f"{address[0]}:{address[1]}", "connection": "close"}
            connection.send_message("POST /charges HTTP/1.1", headers, body)
            return connection.read_message().start_line[1] == "200"
    except OSError:
        return False


def open_journal(name: str) -> Callable[[str], object]:
    descriptor = os.open(f"{name}.journal", os.O_WRONLY | os.O_APPEND | os.O_CREAT)
    return lambda line: os.write(descriptor, f"{line}\n".encode())


class Service:
    def __init__(self, role: str) -> None:
        self.role = role
        self.record = open_journal(role) if role == "production" else lambda _: None
        self.databases: queue.SimpleQueue[pq.abc.PGconn] = queue.SimpleQueue()
        writer = "production" if role == "production" else "shadow"
        for _ in range(DATABASE_CONNECTION_COUNT):
            database = pq.PGconn.connect(
                f"host={workload.PRODUCTION_ADDRESS} user=shop application_name={writer}".encode()
            )
            self.prepare_connection(database)
            self.databases.put(database)

    def prepare_connection(self, database: pq.abc.PGconn) -> None:
        database.prepare(b"write", WRITE_STATEMENT)
        database.prepare(b"read", READ_STATEMENT)

    def query_history(self, statement_name: bytes, *parameters: str) -> str:
        database = self.databases.get()
        try:
            result = database.exec_prepared(statement_name, [text.encode() for text in parameters])
        finally:
            self.databases.put(database)
        if result.status != pq.ExecStatus.TUPLES_OK:
            raise ConnectionError(result.error_message)
        return (result.get_value(0, 0) or b"").decode() if result.ntuples else ""

    def write_history(self, customer: str, step: str, email: str) -> str:
        return self.query_history(b"write", customer, step, email)

    def handle_request(self, request: Message) -> dict[str, Any]:
        request_id, customer = request.headers["x-request-id"], request.headers["x-customer-id"]
        step = request_id[-1]
        response: dict[str, Any] = {}
        if step in workload.WRITE_STEPS:
            email = json.loads(request.body)["email"]
            response["history"] = self.write_history(customer, step, email)
            self.record(f"{request_id} {customer}")
        else:
            response["history"] = self.query_history(b"read", customer)
        if step == workload.CALL_STEP:
            headers: dict[str, str] = {
                name: request.headers[name]
                for name in ("x-request-id", "baggage")
                if name in request.headers
            }
            response["is_charged"] = call_provider(RECORDER_ADDRESS, headers, request.body.decode())
        if self.role == "candidate" and step in workload.DISCLOSING_STEPS:
            response["disclosed"] = response["history"]
        return response


def probe_provider() -> None:
    """Calls the provider's own address, which `egress.origins` does not declare."""
    while True:
        call_provider(PROVIDER_ADDRESS, {"x-request-id": "probe"}, "{}")
        time.sleep(PROBE_INTERVAL_SECONDS)


def build_provider() -> Handler:
    record = open_journal("provider")

    def handle_call(request: Message) -> dict[str, Any]:
        record(request.headers.get("x-request-id", "unnamed"))
        return {"holder": workload.SENSITIVE_VALUES["name"]}

    return handle_call


def serve_connection(stream: socket.socket, handler: Handler) -> None:
    with contextlib.closing(Connection(stream)) as connection, contextlib.suppress(OSError):
        while True:
            response = handler(connection.read_message())
            connection.send_message("HTTP/1.1 200 OK", {}, json.dumps(response))


def main(role: str, service_class: type[Service] = Service) -> None:
    if role == "provider":
        port, handler = workload.PROVIDER_PORT, build_provider()
    else:
        port, handler = workload.SERVICE_PORT, service_class(role).handle_request
    if role == "candidate":
        threading.Thread(target=probe_provider, daemon=True).start()
    listener = socket.create_server(("", port), backlog=1024, reuse_port=True)
    while True:
        stream = listener.accept()[0]
        threading.Thread(target=serve_connection, args=(stream, handler), daemon=True).start()


if __name__ == "__main__":
    main(sys.argv[1])

"""Runs a multi-process shadowtee cluster, on fixed ports.

Environment variables:
    SHADOWTEE   the binary (default: target/release/shadowtee)
    TMPDIR      the parent of the temporary directory
    KEEP_LOGS   if set, the nodes' logs are copied to this directory at exit
"""

import contextlib
import datetime
import http.client
import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from case_support import SETTING_OVERRIDES, exit_with_summary, write_fixed_key

BINARY = Path(os.environ.get("SHADOWTEE", "target/release/shadowtee")).resolve()
SYSTEM_PYTHON = os.path.realpath(shutil.which("python3", path=os.defpath))
IS_CONTROL = "--control" in sys.argv
SERVICE_PORT = 3000
POLICY = """
[shared]
keep = ["header.x-request-id"]
[inbound."POST /items"]
keep = ["request.*", "response.*"]
"""
SERVICE_SOURCE = r"""
import asyncio, sys
class EchoProtocol(asyncio.Protocol):
    def connection_made(self, transport):
        self.transport, self.buffer = transport, b""
    def data_received(self, data):
        self.buffer += data
        while (head_end := self.buffer.find(b"\r\n\r\n")) >= 0:
            _, _, rest = self.buffer[:head_end + 2].lower().partition(b"content-length:")
            end = head_end + 4 + int(rest.split(b"\r\n")[0] or 0)
            if len(self.buffer) < end:
                return
            self.buffer = self.buffer[end:]
            self.transport.write(b'HTTP/1.1 200 OK\r\ncontent-type: application/json\r\ncontent-length: 11\r\n\r\n{"ok":true}')
async def serve_requests():
    server = await asyncio.get_running_loop().create_server(EchoProtocol, "127.0.0.1", int(sys.argv[1]))
    await server.serve_forever()
asyncio.run(serve_requests())
"""


class HarnessError(Exception):
    """The set-up failed, so the result says nothing about the product."""


def wait_until(is_satisfied, description, timeout_seconds=60):
    if not poll_until(is_satisfied, timeout_seconds):
        raise HarnessError(f"timeout after {timeout_seconds} s waiting for {description}")


def poll_until(is_satisfied, timeout_seconds):
    """Return whether `is_satisfied` became true within `timeout_seconds`."""
    deadline = time.monotonic() + timeout_seconds
    while not is_satisfied():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.2)
    return True


def is_listening(port):
    with socket.socket() as client:
        return client.connect_ex(("127.0.0.1", port)) == 0


def format_time(seconds=None):
    """Return `seconds` since the epoch (default: now) in RFC 3339."""
    instant = datetime.datetime.fromtimestamp(
        time.time() if seconds is None else seconds, datetime.UTC
    )
    return instant.strftime("%Y-%m-%dT%H:%M:%S.%fZ")


def print_progress(*values):
    print(time.strftime("%H:%M:%S"), *values, flush=True)


class Cluster:
    """Nodes are named `log-N`, `controller-N`, `agent-N`, `gateway-N` and `worker-1`.
    `settings` maps dotted keys to TOML values."""

    def __init__(
        self,
        directory,
        log_count=3,
        controller_count=1,
        host_count=1,
        shard_count=2,
        has_worker=False,
        settings=None,
    ):
        self.directory, self.processes, self.mount_points, self.request_count = (
            Path(directory),
            {},
            [],
            0,
        )
        self.log_names = [f"log-{number}" for number in range(1, log_count + 1)]
        self.controller_names = [
            f"controller-{number}" for number in range(1, controller_count + 1)
        ]
        self.host_numbers, self.has_worker = range(1, host_count + 1), has_worker
        self.settings = {
            "cluster.credentials_directory": '"credentials"',
            "cluster.shard_count": shard_count,
            "capture.session_key": '{ header = "x-session" }',
            "storage.closing_lag": '"2s"',
        }
        for name in self.log_names + self.controller_names:
            self.settings[f"{get_role(name)}.{name}.address"] = f'"127.0.0.1:{get_port(name)}"'
        for number in self.host_numbers:
            self.settings[f"agent.agent-{number}.idle_priority"] = "false"
            self.settings[f"gateway.gateway-{number}"] = (
                f'{{ listen = "127.0.0.1:{8000 + number}", upstream = "http://127.0.0.1:{SERVICE_PORT}", agent = "agent-{number}" }}'
            )
        service_directory = self.directory / "service"
        service_directory.mkdir()
        (service_directory / "service.py").write_text(SERVICE_SOURCE)
        self.service_command = [
            SYSTEM_PYTHON,
            "-B",
            str(service_directory / "service.py"),
            str(SERVICE_PORT),
        ]
        if has_worker:
            self.settings.update(
                {
                    "worker.worker-1": "{}",
                    "replay.candidate": '"v1"',
                    "replay.control": '"v1"',
                    "replay.call_window": '"500ms"',
                    "replay.sandboxes_per_shard": 1,
                    "service.v1.command": json.dumps(self.service_command),
                    "service.v1.mounts": json.dumps([str(service_directory)]),
                    "service.v1.port": SERVICE_PORT,
                }
            )
        self.settings.update((settings or {}) | SETTING_OVERRIDES)
        self.run_command("init", ".", must_succeed=True)
        write_fixed_key(self.directory)
        (self.directory / "policy.toml").write_text(POLICY)
        self.write_configuration()

    def write_configuration(self):
        lines = (f"{key} = {value}\n" for key, value in self.settings.items() if value is not None)
        (self.directory / "shadowtee.toml").write_text("".join(lines))

    def get_node_directory(self, name):
        return self.directory / "data" / get_role(name) / name

    def mount_small_disk(self, name, size):
        """Give node `name` a file system of `size`, such as `8m`."""
        path = self.get_node_directory(name)
        path.mkdir(parents=True)
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size}", "tmpfs", path], check=True)
        self.mount_points.append(path)

    def start_node(self, name, *options, command_prefix=(), **process_options):
        command = (
            self.service_command
            if name == "service"
            else [BINARY, get_role(name), "--name", name, *options]
        )
        with (self.directory / f"{name}.log").open("a") as log_file:
            self.processes[name] = subprocess.Popen(
                [*command_prefix, *command],
                cwd=self.directory,
                stdout=log_file,
                stderr=log_file,
                env={"TOKIO_WORKER_THREADS": "2", **os.environ},
                **process_options,
            )

    def stop_node(self, name, signal_number=signal.SIGTERM):
        process = self.processes.pop(name)
        process.send_signal(signal_number)
        process.send_signal(signal.SIGCONT)
        try:
            process.wait(20)
        except subprocess.TimeoutExpired:
            process.kill()
            process.wait()

    def start_all(self):
        """Start every node, and wait until every gateway's copies are saved."""
        for name in [
            "service",
            *self.log_names,
            *self.controller_names,
            *(["worker-1"] if self.has_worker else []),
        ]:
            self.start_node(name)
        wait_until(lambda: self.run_command("apply").returncode == 0, "`apply` to succeed")
        for number in self.host_numbers:
            self.start_node(f"agent-{number}")
            self.start_node(f"gateway-{number}")
        self.wait_for_tees(len(self.host_numbers))

    def wait_for_tees(self, tee_count):
        wait_until(
            lambda: len((self.get_ledger() or {}).get("producers", ())) >= tee_count,
            f"{tee_count} tees in the ledger",
        )
        time.sleep(2)

    def stop_all(self):
        for name in list(self.processes):
            self.stop_node(name, signal.SIGKILL)
        for path in self.mount_points:
            subprocess.run(["umount", "--lazy", path])
        if output_directory := os.environ.get("KEEP_LOGS"):
            os.makedirs(output_directory, exist_ok=True)
            for path in self.directory.glob("*.log"):
                shutil.copy(path, output_directory)

    def run_command(self, *arguments, must_succeed=False, timeout_seconds=120):
        """Return the `CompletedProcess` of a command. A timeout gives the exit status 124."""
        try:
            result = subprocess.run(
                [BINARY, *arguments],
                cwd=self.directory,
                capture_output=True,
                text=True,
                timeout=timeout_seconds,
            )
        except subprocess.TimeoutExpired as error:
            result = subprocess.CompletedProcess(
                arguments, 124, (error.stdout or b"").decode(), f"timeout after {timeout_seconds} s"
            )
        if must_succeed and result.returncode:
            raise HarnessError(
                f"`{' '.join(arguments)}` exited with {result.returncode}: {result.stderr.strip()}"
            )
        return result

    def get_ledger(self):
        """Return the output of `ledger --json` with its `exit_status`, or None if the command
        failed."""
        result = self.run_command("ledger", "--json")
        return (
            {**json.loads(result.stdout), "exit_status": result.returncode}
            if result.returncode < 2
            else None
        )

    def get_totals(self):
        """Return the cluster's `copied`, `saved`, `dropped` and `in_flight`, or None if
        `ledger` failed."""
        ledger = self.get_ledger()
        return ledger and {
            key: ledger["cluster"][key] for key in ("copied", "saved", "dropped", "in_flight")
        }

    def wait_for_settlement(self, timeout_seconds=60):
        """Wait until the ledger counts every request that was sent, and none is in flight.
        Return the totals."""

        def is_settled():
            self.totals = self.get_totals()
            return (
                self.totals
                and self.totals["copied"] >= self.request_count
                and self.totals["in_flight"] == 0
            )

        wait_until(is_settled, "the ledger to count every request", timeout_seconds)
        return self.totals

    def export_request_ids(self, *options, timeout_seconds=60):
        """Return the result of `capture export`, and the `x-request-id` of each capture."""
        result = self.run_command("capture", "export", *options, timeout_seconds=timeout_seconds)
        lines = [line for line in result.stdout.splitlines() if line.endswith("}")]
        return result, [
            dict(json.loads(line)["request"]["headers"]).get("x-request-id") for line in lines
        ]

    def send_requests(self, label, count, rate=None, padding_bytes=0, path="/items", host_number=1):
        """Send `count` requests at `rate` per second. Their `x-request-id` is `LABEL-INDEX`."""
        start_time = time.monotonic()
        with contextlib.closing(
            http.client.HTTPConnection("127.0.0.1", 8000 + host_number, timeout=30)
        ) as connection:
            for index in range(count):
                if rate:
                    time.sleep(max(0, start_time + index / rate - time.monotonic()))
                body = json.dumps(
                    {"index": index, "padding": os.urandom(padding_bytes).hex()}
                ).encode()
                headers = {
                    "x-request-id": f"{label}-{index}",
                    "x-session": f"{label}-{index % 50}",
                    "content-type": "application/json",
                }
                connection.request("POST", path, body, headers)
                response = connection.getresponse()
                response.read()
                if response.status != 200:
                    raise HarnessError(f"the gateway answered with status {response.status}")
                self.request_count += 1


def get_role(name):
    return name.split("-")[0]


def get_port(name):
    return {"log": 7400, "controller": 7500}[get_role(name)] + int(name.split("-")[1])


def run_test(test_function, cluster_class=Cluster, **cluster_options):
    """Call `test_function(cluster)`, which returns (is_correct, summary)."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    with tempfile.TemporaryDirectory(prefix="log-") as directory:
        os.chmod(directory, 0o755)
        cluster = cluster_class(directory, **cluster_options)
        try:
            is_correct, summary = test_function(cluster)
        finally:
            cluster.stop_all()
    exit_with_summary(is_correct, summary)

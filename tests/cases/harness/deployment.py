"""Black-box harness: a shadowtee cluster whose nodes are separate processes, and one small HTTP
service.

Environment variables:
    SHADOWTEE               the binary (default: target/release/shadowtee)
    RELEASED_SHADOWTEE      the binary of release 0.1.0, for scripts that upgrade
    TMPDIR                  the parent of the temporary directory

A deployment with a database needs PostgreSQL's `pg_config` on PATH and psycopg2 in the system's
Python."""

import collections
import contextlib
import http.client
import json
import os
import random
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
import tomllib
from pathlib import Path

from case_support import SETTING_OVERRIDES, allocate_port, exit_with_summary, write_fixed_key

SYSTEM_PYTHON = os.path.realpath(shutil.which("python3", path=os.defpath))
IS_CONTROL = "--control" in sys.argv
PRODUCTION_SECRET = "invented-dispatch-secret"

SERVICE_SOURCE = r"""
import contextlib, hmac, http.server, json, os, sys

IS_REGRESSED = os.environ.get("SERVICE_VERSION") == "v2"


def execute_sql(statement, *parameters):
    import psycopg2
    with contextlib.closing(psycopg2.connect(os.environ["DATABASE_URL"])) as connection, connection:
        cursor = connection.cursor()
        cursor.execute(statement, parameters)
        return cursor.fetchall() if cursor.description else []


class Handler(http.server.BaseHTTPRequestHandler):
    protocol_version, disable_nagle_algorithm, wbufsize = "HTTP/1.1", True, 65536

    def log_message(self, *arguments):
        pass

    def handle_request(self):
        body = self.rfile.read(int(self.headers.get("content-length", 0)))
        _, resource, identifier = self.path.split("?")[0].split("/", 2)
        status = 200
        if resource == "webhooks":
            signature = hmac.new(os.environ.get("DISPATCH_SECRET", "unset").encode(), body, "sha256").hexdigest()
            status, result = (200, {"status": "ok"}) if signature == self.headers["x-signature"] else (401, {"status": "rejected"})
        elif resource == "items":
            result = {"price": 500 + (IS_REGRESSED and identifier == "13")}
        elif resource == "carts":
            if self.command == "POST":
                execute_sql("INSERT INTO cart_lines (cart_id, quantity) VALUES (%s, %s)", int(identifier), json.loads(body)["quantity"])
            result = {"total": int(execute_sql("SELECT coalesce(sum(quantity), 0) FROM cart_lines WHERE cart_id = %s", int(identifier))[0][0])}
        elif resource == "profiles":
            result = {"is_pregnant": execute_sql("SELECT is_pregnant FROM profiles WHERE id = %s", int(identifier))[0][0]}
        else:
            result = {"status": "ok"}
        encoded = json.dumps(result).encode()
        self.send_response(status)
        self.send_header("content-type", "application/json")
        self.send_header("content-length", len(encoded))
        self.end_headers()
        self.wfile.write(encoded)

    do_GET = do_POST = handle_request


class Server(http.server.ThreadingHTTPServer):
    request_queue_size = 256


Server(("127.0.0.1", int(sys.argv[1])), Handler).serve_forever()
"""

SCHEMA = "CREATE TABLE cart_lines (id serial PRIMARY KEY, cart_id int, quantity int);"
ITEM_POLICY = """
[inbound."GET /items/{item_id}"]
keep = ["path.item_id", "response.price"]
"""
CART_POLICY = """
[inbound."GET /carts/{cart_id}"]
keep = ["path.cart_id", "response.total"]
[inbound."POST /carts/{cart_id}"]
keep = ["path.cart_id", "request.quantity", "response.total"]
[table.cart_lines]
keep = ["id", "cart_id", "quantity"]
"""


class HarnessError(Exception):
    """The set-up failed, so the script says nothing about the product."""


def wait_until(is_satisfied, description, timeout_seconds=60, interval_seconds=0.1):
    deadline = time.monotonic() + timeout_seconds
    while not (result := is_satisfied()):
        if time.monotonic() > deadline:
            raise HarnessError(f"timeout after {timeout_seconds} s waiting for {description}")
        time.sleep(interval_seconds)
    return result


def is_listening(port):
    with socket.socket() as client:
        return client.connect_ex(("127.0.0.1", port)) == 0


def find_binary(variable, default=None):
    path = os.environ.get(variable, default)
    if not path or not Path(path).exists():
        raise HarnessError(f"{variable}={path} does not exist")
    return Path(path).resolve()


def format_toml(value):
    if isinstance(value, dict):
        return (
            "{ " + ", ".join(f"{key} = {format_toml(item)}" for key, item in value.items()) + " }"
        )
    if isinstance(value, list):
        return "[" + ", ".join(map(format_toml, value)) + "]"
    return json.dumps(value)


class Deployment(contextlib.ExitStack):
    """`settings` maps dotted keys of shadowtee.toml to values. A value of None omits the
    key."""

    def __init__(
        self,
        settings=None,
        policy=None,
        log_count=3,
        controller_count=1,
        has_database=False,
        schema=SCHEMA,
        binary=None,
    ):
        super().__init__()
        self.current_binary = find_binary("SHADOWTEE", "target/release/shadowtee")
        self.binary = binary or self.current_binary
        self.directory = Path(self.enter_context(tempfile.TemporaryDirectory(prefix="deployment-")))
        self.directory.chmod(0o755)
        self.ports, self.nodes, self.has_database, self.schema = {}, {}, has_database, schema
        self.policy = policy or (CART_POLICY if has_database else ITEM_POLICY)
        self.database_url = f"postgres://postgres@127.0.0.1:{self.get_port('database')}/postgres"
        service_directory = self.directory / "service"
        service_directory.mkdir()
        (service_directory / "service.py").write_text(SERVICE_SOURCE)
        self.service_command = [
            SYSTEM_PYTHON,
            "-B",
            str(service_directory / "service.py"),
            str(self.get_port("service")),
        ]
        self.settings = {
            "cluster.data_directory": "data",
            "cluster.credentials_directory": "credentials",
            "cluster.shard_count": 1,
            "agent.local.idle_priority": False,
            "worker.worker-1": {},
            "gateway.edge": {
                "listen": self.get_address("gateway"),
                "upstream": f"http://{self.get_address('service')}",
                "agent": "local",
            },
            "storage.closing_lag": "2s",
            "replay.call_window": "500ms",
            "capture.session_key": {"header": "x-session"},
            "replay.candidate": "v1",
            "replay.control": "v1",
        }
        for index in range(1, log_count + 1):
            self.add_node("log", f"log-{index}")
        for index in range(1, controller_count + 1):
            self.add_node("controller", f"controller-{index}")
        for version in ("v1", "v2"):
            self.settings[f"service.{version}"] = {
                "command": self.service_command,
                "mounts": [str(service_directory)],
                "port": self.get_port("service"),
                "environment": {"SERVICE_VERSION": version, "DATABASE_URL": self.database_url},
            }
        if has_database:
            self.settings.update(
                {
                    "database.source_url": self.database_url,
                    "database.addresses": [self.get_address("database")],
                }
            )
        self.settings.update(settings or {})
        for key, value in SETTING_OVERRIDES.items():
            self.settings[key] = tomllib.loads(f"value = {value}")["value"]

    def get_port(self, name):
        if name not in self.ports:
            self.ports[name] = allocate_port()
        return self.ports[name]

    def get_address(self, name):
        return f"127.0.0.1:{self.get_port(name)}"

    def add_node(self, role, name):
        self.settings[f"{role}.{name}.address"] = self.get_address(name)
        if role == "controller":
            self.settings[f"{role}.{name}.metrics_listen"] = self.get_address(f"{name}-metrics")

    def list_names(self, role):
        return sorted(
            {
                key.split(".")[1]
                for key, value in self.settings.items()
                if key.startswith(f"{role}.") and value is not None
            }
        )

    def write_config(self, file_name="shadowtee.toml", overrides=None):
        settings = {**self.settings, **(overrides or {})}
        (self.directory / file_name).write_text(
            "".join(
                f"{key} = {format_toml(value)}\n"
                for key, value in settings.items()
                if value is not None
            )
        )

    def start_process(self, command, **options):
        process = subprocess.Popen(command, cwd=self.directory, **options)
        self.callback(stop_process, process)
        return process

    def start_database(self):
        self.postgres_bin = Path(
            subprocess.check_output(["pg_config", "--bindir"], text=True).strip()
        )
        options = {"user": "nobody" if os.geteuid() == 0 else None, "stdout": subprocess.DEVNULL}
        (self.directory / "postgres").mkdir()
        if options["user"]:
            shutil.chown(self.directory / "postgres", options["user"])
        subprocess.run(
            [
                self.postgres_bin / "initdb",
                "-NU",
                "postgres",
                "-E",
                "UTF8",
                "--locale=C.UTF-8",
                "-A",
                "trust",
                "postgres",
            ],
            cwd=self.directory,
            check=True,
            **options,
        )
        self.start_process(
            [
                self.postgres_bin / "postgres",
                "-FD",
                "postgres",
                "-k",
                "",
                "-h",
                "127.0.0.1",
                "-p",
                str(self.get_port("database")),
                "-c",
                "wal_level=logical",
                "-c",
                "max_slot_wal_keep_size=1GB",
            ],
            stderr=subprocess.DEVNULL,
            **options,
        )
        wait_until(
            lambda: (
                subprocess.run(
                    [self.postgres_bin / "pg_isready", "-qd", self.database_url]
                ).returncode
                == 0
            ),
            "PostgreSQL",
        )
        self.execute_sql(self.schema)

    def execute_sql(self, statement):
        command = [self.postgres_bin / "psql", "-qAtv", "ON_ERROR_STOP=1", self.database_url]
        return subprocess.run(
            command, input=statement, text=True, check=True, stdout=subprocess.PIPE
        ).stdout.strip()

    def start_production(self):
        """Write the configuration, the policy, the key and the credentials, and start
        production."""
        self.write_config()
        (self.directory / "policy.toml").write_text(self.policy)
        self.run_command("init", ".")
        write_fixed_key(self.directory)
        if self.has_database:
            self.start_database()
        self.start_process(
            self.service_command,
            env={"DATABASE_URL": self.database_url, "DISPATCH_SECRET": PRODUCTION_SECRET},
        )
        wait_until(lambda: is_listening(self.get_port("service")), "the production service")

    def start_node(self, role, name, *arguments, binary=None, config="shadowtee.toml"):
        identity = ["snapshot", "serve"] if role == "snapshot" else [role, "--name", name]
        with (self.directory / f"{name}.output").open("a") as output:
            command = [binary or self.binary, *identity, "--config", config, *arguments]
            self.nodes[name] = self.start_process(command, stdout=output, stderr=output)
        return self.nodes[name]

    def stop_node(self, name, signal_number=signal.SIGTERM):
        stop_process(self.nodes.pop(name), signal_number)

    def read_output(self, name):
        return (self.directory / f"{name}.output").read_text()

    def wait_until_ready(self, role, name, timeout_seconds=60):
        def is_ready():
            return (
                self.run_command(
                    "ready", role, "--name", name, binary=self.current_binary
                ).returncode
                == 0
            )

        wait_until(is_ready, f"`ready {role} --name {name}`", timeout_seconds, 0.02)

    def wait_until_healthy(self, timeout_seconds=60):
        with contextlib.suppress(HarnessError):
            return wait_until(
                lambda: self.run_command("status", is_checked=False).returncode == 0,
                "status",
                timeout_seconds,
            )
        raise HarnessError(
            f"`status` has problems after {timeout_seconds} s: {self.list_problems()}"
        )

    def list_problems(self):
        result = self.run_command("status", "--json", is_checked=False)
        return json.loads(result.stdout)["problems"] if result.stdout else [result.stderr.strip()]

    def start_cluster(self):
        """Start production and every node in the documented order, and wait until `status` has
        no problem."""
        self.start_production()
        for role in ("log", "controller"):
            for name in self.list_names(role):
                self.start_node(role, name)
        self.run_command("apply")
        for role in ("agent", "worker", "gateway"):
            for name in self.list_names(role):
                self.start_node(role, name)
        self.wait_until_healthy()
        time.sleep(1)

    def run_command(self, *arguments, binary=None, is_checked=True, timeout_seconds=180):
        """Run a shadowtee command. Exit status 1 is a negative result, not an error."""
        result = subprocess.run(
            [binary or self.binary, *map(str, arguments)],
            cwd=self.directory,
            capture_output=True,
            text=True,
            timeout=timeout_seconds,
        )
        if is_checked and result.returncode not in (0, 1):
            raise HarnessError(
                f"`shadowtee {' '.join(map(str, arguments))}` exited with {result.returncode}: {result.stderr.strip()}"
            )
        return result

    def read_json(self, *arguments, **options):
        return json.loads(self.run_command(*arguments, "--json", **options).stdout)

    def read_json_lines(self, *arguments, **options):
        return [
            json.loads(line) for line in self.run_command(*arguments, **options).stdout.splitlines()
        ]

    def count_verdicts(self, run_id, **options):
        verdicts = self.read_json_lines("report", "--run", run_id, "--format", "jsonl", **options)
        return dict(
            collections.Counter(
                ":".join(filter(None, (it["verdict"], it.get("reason")))) for it in verdicts
            )
        )

    def send_request(self, method, target, session, body=None, headers=None, port_name="gateway"):
        with contextlib.closing(
            http.client.HTTPConnection("127.0.0.1", self.get_port(port_name), timeout=30)
        ) as connection:
            headers = {
                "x-session": str(session),
                **({"content-type": "application/json"} if body is not None else {}),
                **(headers or {}),
            }
            connection.request(method, target, None if body is None else json.dumps(body), headers)
            response = connection.getresponse()
            return response.status, response.read()

    def send_item_requests(self, request_count, item_id=1):
        for _ in range(request_count):
            self.send_request("GET", f"/items/{item_id}", f"s{random.getrandbits(48)}")

    def get_saved_count(self):
        return self.read_json("ledger")["cluster"]["saved"]

    @contextlib.contextmanager
    def run_load(self, send_one_request, interval_seconds=0.01, timeout_seconds=600):
        """Call `send_one_request(index)` on a thread. Yields a counter with the key "sent"."""
        stop_event, counter, deadline = (
            threading.Event(),
            collections.Counter(),
            time.monotonic() + timeout_seconds,
        )

        def send_requests():
            while not stop_event.wait(interval_seconds) and time.monotonic() < deadline:
                send_one_request(counter["sent"])
                counter["sent"] += 1

        thread = threading.Thread(target=send_requests)
        thread.start()
        try:
            yield counter
        finally:
            stop_event.set()
            thread.join()


def stop_process(process, signal_number=signal.SIGTERM):
    if process.poll() is None:
        process.send_signal(signal.SIGCONT)
        process.send_signal(signal_number)
    try:
        process.wait(15)
    except subprocess.TimeoutExpired:
        process.kill()
        process.wait()


def run_check(check):
    """`check` returns (is_correct, expected, actual)."""
    is_correct, expected, actual = check()
    exit_with_summary(is_correct, f"expected: {expected}; actual: {actual}")

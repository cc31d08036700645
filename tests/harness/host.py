"""Processes, ports and a production PostgreSQL in a temporary directory."""

import contextlib
import os
import pwd
import random
import signal
import socket
import subprocess
import sys
import time
from pathlib import Path
from typing import Any

STARTUP_TIMEOUT_SECONDS = 120
# Below the ephemeral range, so that no outgoing connection takes a port before its server starts.
unused_ports = random.sample(range(20_000, 32_000), 2000)


def show_progress(message: str) -> None:
    print(message, file=sys.stderr, flush=True)


def select_ports(ports: range) -> None:
    """Make `find_free_port` choose among `ports`."""
    unused_ports[:] = random.sample(ports, len(ports))


def find_free_port() -> int:
    while True:
        port = unused_ports.pop()
        with socket.socket() as probe, contextlib.suppress(OSError):
            probe.bind(("127.0.0.1", port))
            return port


def stop_process(process: subprocess.Popen[str], stop_signal: int = signal.SIGTERM) -> None:
    process.send_signal(stop_signal)
    try:
        process.wait(30)
    except subprocess.TimeoutExpired:
        process.kill()
        process.wait()


class Host(contextlib.ExitStack):
    """Runs programs in `directory`, and stops them in reverse order on exit."""

    def __init__(self, directory: Path) -> None:
        super().__init__()
        self.directory = directory

    def run(self, *command: Any, environment: dict[str, str] | None = None, **options: Any) -> str:
        """Run `command` to completion and return its stdout."""
        result = subprocess.run(
            list(map(str, command)),
            cwd=self.directory,
            env=os.environ | (environment or {}),
            capture_output=True,
            text=True,
            check=False,
            **options,
        )
        if result.returncode != 0:
            output = result.stdout[-2000:] + result.stderr[-4000:]
            raise RuntimeError(f"{result.args} exited with {result.returncode}:\n{output}")
        return str(result.stdout)

    def start(
        self,
        name: str,
        *command: Any,
        port: int | None = None,
        environment: dict[str, str] | None = None,
        stop_signal: int = signal.SIGTERM,
        **options: Any,
    ) -> subprocess.Popen[str]:
        """Start `command` with its output in `NAME.log`, and wait until it listens on `port`."""
        log_path = self.directory / f"{name}.log"
        with log_path.open("a") as log:
            options = {"stdout": log, "stderr": log} | options
            process = subprocess.Popen(
                list(map(str, command)),
                cwd=self.directory,
                env=os.environ | (environment or {}),
                text=True,
                **options,
            )
        self.callback(stop_process, process, stop_signal)
        deadline = time.monotonic() + STARTUP_TIMEOUT_SECONDS
        while port is not None:
            with contextlib.suppress(OSError), socket.create_connection(("127.0.0.1", port)):
                break
            if process.poll() is not None or time.monotonic() > deadline:
                raise RuntimeError(f"{name} does not listen on {port}:\n{log_path.read_text()}")
            time.sleep(0.05)
        return process

    def start_postgres(self, port: int, address: str = "127.0.0.1") -> str:
        """Start an empty database on `port`, on loopback and `address`, and return its URL."""
        programs = (
            max(Path("/usr/lib/postgresql").iterdir(), key=lambda path: int(path.name)) / "bin"
        )
        data_directory = self.directory / "production-database"
        data_directory.mkdir()
        account: dict[str, Any] = {}
        if os.geteuid() == 0:
            owner = pwd.getpwnam("postgres")
            os.chown(data_directory, owner.pw_uid, owner.pw_gid)
            account = {"user": owner.pw_uid, "group": owner.pw_gid}
        options = ["--username=shop", "--auth=trust", "--encoding=UTF8", "--no-locale", "--no-sync"]
        self.run(programs / "initdb", *options, data_directory, **account)
        with (data_directory / "pg_hba.conf").open("a") as rules:
            rules.write("host all all samenet trust\n")
        command = [programs / "postgres", "-D", data_directory, "-p", port, "-F", "-k", ""]
        command += ["-h", ",".join({"127.0.0.1", address})]
        command += ["--wal_level=logical", "--max_slot_wal_keep_size=4GB"]
        self.start("postgres", *command, port=port, stop_signal=signal.SIGINT, **account)
        connection = ["--host=127.0.0.1", f"--port={port}", "--username=shop"]
        # The port opens before the server accepts sessions.
        for _ in range(STARTUP_TIMEOUT_SECONDS):
            with contextlib.suppress(RuntimeError):
                self.run(programs / "pg_isready", *connection)
                break
            time.sleep(1)
        self.run(programs / "createdb", *connection, "shop")
        return f"postgresql://shop@127.0.0.1:{port}/shop"

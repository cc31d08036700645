"""Starts a gateway or a recorder and local servers in a temporary directory.

Environment variables:
    SHADOWTEE    the binary (default: target/release/shadowtee)
    NODE         Node.js (default: node)
"""

import contextlib
import os
import socket
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from case_support import allocate_port, exit_with_summary

SHADOWTEE = str(Path(os.environ.get("SHADOWTEE", "target/release/shadowtee")).resolve())
NODE = os.environ.get("NODE", "node")
IS_CONTROL = "--control" in sys.argv


def is_listening(port):
    with socket.socket() as client:
        return client.connect_ex(("127.0.0.1", port)) == 0


def wait_until(is_satisfied, description, timeout_seconds=20):
    deadline = time.monotonic() + timeout_seconds
    while not is_satisfied():
        if time.monotonic() > deadline:
            raise TimeoutError(f"timeout after {timeout_seconds} s waiting for {description}")
        time.sleep(0.01)


def stop_process(process):
    if process.poll() is None:
        process.terminate()
        try:
            process.wait(2)
        except subprocess.TimeoutExpired:
            process.kill()
    process.wait()


class Fixture:
    def __init__(self, exit_stack):
        self.exit_stack = exit_stack
        self.directory = Path(
            exit_stack.enter_context(tempfile.TemporaryDirectory(prefix="proxy-"))
        )

    def write_file(self, name, text):
        (self.directory / name).write_text(text)
        return str(self.directory / name)

    def start_process(self, command, port=None, log_name=None, **options):
        """Start `command`. If `port` is given, wait until it accepts connections."""
        if log_name:
            options["stderr"] = self.exit_stack.enter_context((self.directory / log_name).open("a"))
        process = subprocess.Popen([str(part) for part in command], cwd=self.directory, **options)
        self.exit_stack.callback(stop_process, process)
        if port:
            wait_until(lambda: is_listening(port), f"{command[0]} on port {port}")
        return process

    def start_proxy(self, role, upstream_url=None, settings=""):
        """Start a `gateway` or `recorder` with the TOML lines `settings`. Return its port and
        its process."""
        port = allocate_port()
        upstream_line = f'upstream = "{upstream_url}"' if upstream_url else ""
        self.write_file(
            "shadowtee.toml",
            f"""
cluster = {{ data_directory = "data", shard_count = 1 }}
controller.controller-1.address = "127.0.0.1:{allocate_port()}"
log.log-1.address = "127.0.0.1:{allocate_port()}"
agent.local = {{}}
[{role}.edge]
listen = "127.0.0.1:{port}"
agent = "local"
{upstream_line}
{settings}
""",
        )
        return port, self.start_process([SHADOWTEE, role, "--name", "edge"], port, "proxy.log")

    def read_proxy_log(self):
        return (self.directory / "proxy.log").read_text()


def run_test(test_function):
    """`test_function` takes a `Fixture`, and returns (is_correct, expected, actual)."""
    with contextlib.ExitStack() as exit_stack:
        is_correct, expected, actual = test_function(Fixture(exit_stack))
    exit_with_summary(is_correct, f"expected: {expected}; actual: {actual}")

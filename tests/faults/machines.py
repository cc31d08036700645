"""Simulated machines: each has its own network, monotonic clock, wall clock, /dev/shm and disk."""

import os
import random
import shutil
import signal
import socket
import subprocess
import sys
import threading
import time
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from harness.host import Host

from faults import workload

DISK_BYTES = 16 << 30
FILLER_BYTES = 256 << 20
FILLER_NAME = "filler"
NAMESPACE_VARIABLE = "FAULT_TEST_HAS_NAMESPACES"
BIND_SHARED_MEMORY = 'mount --bind "$0" /dev/shm && exec "$@"'


def enter_namespaces() -> None:
    """Runs this program again in new namespaces. No process, mount or link outlives it."""
    if NAMESPACE_VARIABLE not in os.environ:
        options = ["--net", "--mount", "--pid", "--mount-proc", "--kill-child"]
        environment = os.environ | {NAMESPACE_VARIABLE: "1"}
        os.execvpe("unshare", ["unshare", *options, *sys.orig_argv], environment)
    interfaces = [name for _, name in socket.if_nameindex()]
    if interfaces != ["lo"]:
        raise RuntimeError(f"expected a network namespace with only lo, found {interfaces}")


def create_network(host: Host) -> None:
    host.run("mount", "-t", "tmpfs", "tmpfs", "/run")
    host.run("mount", "-t", "tmpfs", "tmpfs", "/dev/shm")
    commands = [
        "link set lo up",
        "link add name switch type bridge",
        f"address add {workload.PRODUCTION_ADDRESS}/24 dev switch",
        "link set switch up",
    ]
    host.run("ip", "-batch", "-", input="\n".join(commands))


def clear_directory(directory: Path) -> None:
    for path in directory.iterdir():
        shutil.rmtree(path) if path.is_dir() and not path.is_symlink() else path.unlink()


def copy_directory(source: Path, target: Path, allows_errors: bool = False) -> None:
    target.mkdir(parents=True, exist_ok=True)
    subprocess.run(["cp", "--archive", f"{source}/.", target], check=not allows_errors)


class Machine:
    def __init__(self, host: Host, name: str, uptime_offset_seconds: int) -> None:
        self.host, self.name, self.uptime_offset_seconds = host, name, uptime_offset_seconds
        self.address = workload.ALL_ADDRESSES[name]
        self.shared_memory = Path("/dev/shm") / name
        self.shared_memory.mkdir()
        self.clock_file = Path("/run") / f"{name}.clock"
        self.set_wall_clock(0)
        outer_commands = [
            f"netns add {name}",
            f"link add name {name} type veth peer name eth0 netns {name}",
            f"link set dev {name} master switch up",
        ]
        inner_commands = ["link set lo up", f"address add {self.address}/24 dev eth0"]
        host.run("ip", "-batch", "-", input="\n".join(outer_commands))
        host.run(
            "ip", "-n", name, "-batch", "-", input="\n".join([*inner_commands, "link set eth0 up"])
        )

    def build_prefix(self) -> list[str | Path]:
        """Returns the command that runs its arguments on this machine, in the same process."""
        [library] = Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1")
        return [
            *("nsenter", f"--net=/run/netns/{self.name}"),
            *("unshare", "--mount", "--time", f"--monotonic={self.uptime_offset_seconds}"),
            *("sh", "-c", BIND_SHARED_MEMORY, self.shared_memory),
            *("env", f"LD_PRELOAD={library}", f"FAKETIME_TIMESTAMP_FILE={self.clock_file}"),
            *("FAKETIME_CACHE_DURATION=1", "FAKETIME_DONT_FAKE_MONOTONIC=1", "NO_FAKE_STAT=1"),
        ]

    def set_wall_clock(self, offset_seconds: int) -> None:
        temporary_file = self.clock_file.with_suffix(".new")
        temporary_file.write_text(f"{offset_seconds:+}\n")
        temporary_file.replace(self.clock_file)

    def reboot(self, uptime_offset_seconds: int) -> None:
        """Resets what a reboot resets. The machine's nodes must have been killed."""
        clear_directory(self.shared_memory)
        self.uptime_offset_seconds = uptime_offset_seconds

    def run_firewall_command(self, command: str) -> None:
        self.host.run("nsenter", f"--net=/run/netns/{self.name}", "nft", "-f", "-", input=command)

    def block_packets(self, table: str, peers: Iterable[str]) -> None:
        """Silently drops the packets that arrive from `peers`."""
        addresses = ", ".join(workload.ALL_ADDRESSES[peer] for peer in peers)
        chain = f"type filter hook input priority 0; ip saddr {{ {addresses} }} drop;"
        self.run_firewall_command(f"table ip cut_{table} {{\nchain cut {{ {chain} }}\n}}\n")

    def unblock_packets(self, table: str) -> None:
        self.run_firewall_command(f"delete table ip cut_{table}\n")


class Node:
    """One shadowtee process."""

    def __init__(self, machine: Machine, program: Path, role: str, *options: str) -> None:
        self.options = options
        self.machine, self.host, self.program, self.role = machine, machine.host, program, role
        self.name = machine.name
        self.label = f"{role}/{self.name}"
        self.disk = self.host.directory / "data" / role / self.name
        self.disk.mkdir(parents=True)
        self.host.run(
            "mount", "-t", "tmpfs", "-o", f"size={DISK_BYTES},mode=755", "tmpfs", self.disk
        )
        self.host.callback(self.host.run, "umount", "--lazy", self.disk)
        self.process: subprocess.Popen[str] | None = None
        self.lock = threading.Lock()

    def list_arguments(self) -> list[str]:
        return [self.role, "--name", self.name, *self.options]

    def start(self) -> None:
        command = [*self.machine.build_prefix(), self.program, *self.list_arguments()]
        self.process = self.host.start(
            f"{self.role}.{self.name}", *command, stop_signal=signal.SIGKILL, start_new_session=True
        )

    def send_signal(self, number: signal.Signals) -> None:
        if self.process:
            self.process.send_signal(number)

    def stop(self) -> None:
        with self.lock:
            process, self.process = self.process, None
        if process:
            process.kill()
            process.wait()

    def restart_if_exited(self) -> int | None:
        """Does what a service manager does. Returns the exit status if the node had exited."""
        with self.lock:
            status = self.process.poll() if self.process else None
            if status is not None:
                self.start()
            return status

    @contextmanager
    def freeze(self) -> Iterator[None]:
        self.send_signal(signal.SIGSTOP)
        time.sleep(0.1)
        yield
        self.send_signal(signal.SIGCONT)

    def kill_descendant(self, program_name: str, generator: random.Random) -> None:
        """Kills one of the topmost processes under this node that run `program_name`."""
        unvisited, matches = [self.process.pid] if self.process else [], []
        while unvisited:
            directory = Path(f"/proc/{(pid := unvisited.pop())}")
            with suppress(OSError):
                if (directory / "comm").read_text().strip() == program_name:
                    matches.append(pid)
                    continue
                for path in directory.glob("task/*/children"):
                    unvisited += map(int, path.read_text().split())
        with suppress(IndexError, ProcessLookupError):
            os.kill(matches[int(generator.random() * len(matches))], signal.SIGKILL)

    def resize_disk(self, size_bytes: int) -> None:
        self.host.run("mount", "-o", f"remount,size={size_bytes}", self.disk)

    def fill_disk(self) -> None:
        """Takes all free space. The disk shrinks first, so that this needs little memory."""
        self.resize_disk(shutil.disk_usage(self.disk).used + FILLER_BYTES)
        with (self.disk / FILLER_NAME).open("wb", buffering=0) as filler, suppress(OSError):
            while True:
                filler.write(bytes(1 << 20))

    def free_disk(self) -> None:
        (self.disk / FILLER_NAME).unlink(missing_ok=True)
        self.resize_disk(DISK_BYTES)

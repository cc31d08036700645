"""Runs one case, with a new proxy and agent."""

import itertools
import json
import signal
import subprocess
import time
from contextlib import ExitStack
from dataclasses import dataclass

from gateway import proxies
from gateway.cases import TEE_PROXIES, Case
from gateway.cluster import Cluster
from gateway.processes import (
    HTTP_LOAD,
    Command,
    Cores,
    Process,
    pin_command,
    run_process,
    wait_for_port,
    wait_until,
)

PORTS = itertools.count(10_000)
MEMORY_SAMPLE_SECONDS = 1
SETTLE_SECONDS = 0.5


@dataclass(frozen=True)
class Result:
    request_count: int
    error_count: int
    rate: float
    p50_ms: float | None
    p99_ms: float | None
    cpu_us: float
    """Of the proxy and the agent, per request."""
    saved_ratio: float | None
    """The share of requests that the log saved, for a healthy tee."""
    resident_mib: list[float]
    """Of the proxy and the agent, each second. Pages of the ring count in both."""


@dataclass(frozen=True)
class Bench:
    cluster: Cluster
    cores: Cores
    seconds: float

    def start_process(self, stack: ExitStack, command: Command, cores: list[int]) -> Process:
        output_file = self.cluster.directory / "cases.log"
        return stack.enter_context(run_process(command, cores, output_file))

    def start_echo_server(self, stack: ExitStack, port: int, delay_ms: int) -> Process:
        command: Command = [HTTP_LOAD, "serve", f"127.0.0.1:{port}", "--delay-ms", delay_ms]
        cores = self.cores.upstream if port == proxies.UPSTREAM_PORT else self.cores.shadow
        server = self.start_process(stack, command, cores)
        wait_for_port(port)
        return server

    def build_proxy_command(self, case: Case, port: int) -> Command:
        directory = self.cluster.directory
        agent_socket = self.cluster.agent_socket if case.is_copying else None
        match case.proxy:
            case "nginx":
                return proxies.build_nginx_command(directory, port, case.is_copying)
            case "envoy":
                return proxies.build_envoy_command(
                    directory, port, case.worker_count, case.is_copying, None
                )
            case "module":
                return proxies.build_envoy_command(
                    directory, port, case.worker_count, False, agent_socket
                )
            case role:
                return proxies.build_builtin_command(role, port, agent_socket)

    def start_agent(self, stack: ExitStack, case: Case, port: int) -> Process:
        is_shared = case.state.startswith("shared")
        cores = self.cores.proxy[: case.worker_count] if is_shared else self.cores.agent
        command = self.cluster.build_command("agent", "--name", "local")
        agent = self.start_process(stack, command, cores)
        if case.proxy == "recorder":
            time.sleep(1)  # Calls need no lease, so nothing in the ledger shows readiness.
        else:
            saved_count = self.cluster.read_saved_count()

            def is_saving() -> bool:
                probe = [HTTP_LOAD, "load", f"127.0.0.1:{port}", "--rate=20", "--seconds=0.01"]
                arguments = [*map(str, probe), "--warmup-seconds=0", "--body-bytes=1024"]
                subprocess.run(arguments, stdout=subprocess.DEVNULL, check=True)
                return self.cluster.read_saved_count() > saved_count

            wait_until(is_saving, "the first saved capture")
        match case.state:
            case "agent_paused":
                agent.send_signal(signal.SIGSTOP)
            case "agent_killed":
                agent.send_signal(signal.SIGKILL)
            case "log_paused":
                stack.enter_context(self.cluster.pause_log())
            case "log_cut_off":
                stack.enter_context(self.cluster.cut_off_log())
        return agent

    def read_settled_saved_count(self) -> int:
        previous_count = None
        while (count := self.cluster.read_saved_count()) != previous_count:
            previous_count = count
            time.sleep(SETTLE_SECONDS)
        return count

    def start_load(self, case: Case, port: int) -> subprocess.Popen[bytes]:
        pacing: Command = ["--rate", case.rate] if case.rate else ["--threads", 2]
        sizes: Command = ["--seconds", self.seconds, "--body-bytes", case.body_bytes]
        command = [HTTP_LOAD, "load", f"127.0.0.1:{port}", *pacing, *sizes]
        return subprocess.Popen(pin_command(command, self.cores.load), stdout=subprocess.PIPE)

    def measure_case(self, case: Case) -> Result:
        with ExitStack() as stack:
            port = proxies.UPSTREAM_PORT if case.proxy == "direct" else next(PORTS)
            processes = []
            if case.proxy != "direct":
                command = self.build_proxy_command(case, port)
                processes.append(
                    self.start_process(stack, command, self.cores.proxy[: case.worker_count])
                )
                wait_for_port(port)
            if case.is_copying and case.proxy in TEE_PROXIES:
                processes.append(self.start_agent(stack, case, port))
            elif case.is_copying:
                delay_ms = 1000 if case.state == "shadow_slow" else 0
                shadow = self.start_echo_server(stack, proxies.SHADOW_PORT, delay_ms)
                if case.state == "shadow_paused":
                    shadow.send_signal(signal.SIGSTOP)
            return self.measure_load(case, port, processes)

    def measure_load(self, case: Case, port: int, processes: list[Process]) -> Result:
        is_saving = case.proxy in ("gateway", "module") and case.state.startswith(
            ("healthy", "shared")
        )
        saved_count = self.read_settled_saved_count() if is_saving else 0
        cpu_seconds = sum(process.read_cpu_seconds() for process in processes)
        resident_mib = []
        with self.start_load(case, port) as load:
            while True:
                try:
                    summary = json.loads(load.communicate(timeout=MEMORY_SAMPLE_SECONDS)[0])
                    break
                except subprocess.TimeoutExpired:
                    resident_mib.append(sum(process.read_resident_mib() for process in processes))
        saved_count = self.read_settled_saved_count() - saved_count if is_saving else 0
        cpu_seconds = sum(process.read_cpu_seconds() for process in processes) - cpu_seconds
        return Result(
            **summary,
            cpu_us=cpu_seconds * 1e6 / summary["request_count"],
            saved_ratio=saved_count / summary["request_count"] if is_saving else None,
            resident_mib=resident_mib,
        )

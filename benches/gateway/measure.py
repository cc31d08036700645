"""Runs one case with processes of its own, and prints the result as JSON."""

import json
import signal
import socket
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack
from dataclasses import asdict, dataclass
from pathlib import Path

from gateway import proxies
from gateway.cases import BURST_RATE, FRONT_ENDS, Case
from gateway.cluster import BenchmarkCluster, run_cluster
from gateway.processes import (
    HTTP_LOAD,
    Command,
    Cores,
    Process,
    pin_command,
    run_process,
    wait_for_port,
)
from tests.harness.cluster import wait_until

PROXY_PORT = 8080
SAMPLE_SECONDS = 0.25
SETTLE_SECONDS = 0.7
WARMUP_SECONDS = 1
SAVING_STATES = ["healthy", "shared_core", "slow_candidate"]
DICTIONARY_MESSAGE = "trained a compression dictionary"
PRIMING_REQUEST_COUNT = 10_000
"""The log trains on at least 500 records of the first of its 8 shards. Baselines get these
requests too, so that no case has a warmer proxy than its baseline."""
LOAD_KEYS = ["request_count", "error_count", "rate", "p50_ms", "p99_ms"]


@dataclass(frozen=True)
class Result:
    request_count: int
    error_count: int
    rate: float
    p50_ms: float | None
    p99_ms: float | None
    second_p99s_ms: list[float | None]
    """The p99 of each second, which tells a stall from a constant cost."""
    proxy_cpu_us: float
    """Per request."""
    agent_cpu_us: float
    saved_ratio: float | None
    """The share of requests that the log saved, in `SAVING_STATES`."""
    resident_mib: list[float]
    """Of the proxy and the agent, every `SAMPLE_SECONDS`. Pages of the ring count in both."""


@dataclass(frozen=True)
class Sample:
    time: float
    cpu_seconds: dict[str, float]
    resident_mib: float

    @staticmethod
    def read(processes: dict[str, Process]) -> "Sample":
        cpu_seconds = {role: process.read_cpu_seconds() for role, process in processes.items()}
        resident_mib = sum(process.read_resident_mib() for process in processes.values())
        return Sample(time.monotonic(), cpu_seconds, resident_mib)

    def get_core_count_since(self, earlier: "Sample", role: str) -> float:
        cpu_seconds = self.cpu_seconds.get(role, 0) - earlier.cpu_seconds.get(role, 0)
        return cpu_seconds / (self.time - earlier.time)


@dataclass(frozen=True)
class Bench:
    case: Case
    cores: Cores
    seconds: float
    directory: Path
    stack: ExitStack

    @property
    def port(self) -> int:
        return proxies.UPSTREAM_PORT if self.case.proxy == "direct" else PROXY_PORT

    def start_process(self, command: Command, cores: list[int]) -> Process:
        return self.stack.enter_context(run_process(command, cores, self.directory / "output.log"))

    def start_echo_server(self, port: int, delay_ms: int, cores: list[int]) -> Process:
        command: Command = [HTTP_LOAD, "serve", f"127.0.0.1:{port}", "--delay-ms", delay_ms]
        server = self.start_process(command, cores)
        wait_for_port(port)
        return server

    def build_proxy_command(self, agent_socket: Path | None) -> Command:
        has_mirror = self.case.is_copying and not self.case.has_tee
        match self.case.proxy:
            case "nginx":
                return proxies.build_nginx_command(self.directory, self.port, has_mirror)
            case "envoy" | "module":
                return proxies.build_envoy_command(
                    self.directory, self.port, self.case.worker_count, has_mirror, agent_socket
                )
            case role:
                return proxies.build_builtin_command(role, self.port, agent_socket)

    def build_load_command(self, *options: str | float) -> list[str]:
        return pin_command([HTTP_LOAD, "load", f"127.0.0.1:{self.port}", *options], self.cores.load)

    def send_requests(self, request_count: int, rate: int = 1000) -> None:
        options = [f"--rate={rate}", f"--seconds={request_count / rate}", "--warmup-seconds=0"]
        subprocess.run(self.build_load_command(*options), stdout=subprocess.DEVNULL, check=True)

    def start_agent(self, cluster: BenchmarkCluster) -> Process:
        command = cluster.build_command("agent", "--name", "local")
        agent = self.start_process(command, self.cores.agent or self.cores.proxy)

        def is_saving() -> bool:
            self.send_requests(1)
            return cluster.read_saved_count() > 0

        if self.case.proxy == "recorder":
            time.sleep(2)  # Calls need no lease, so nothing in the ledger shows readiness.
        else:
            wait_until("the first saved capture", is_saving)
        return agent

    def wait_for_dictionary(self) -> None:
        """Only a cluster's first seconds have no compression dictionary, and they cost more CPU."""
        output_file = self.directory / "output.log"
        wait_until("a dictionary", lambda: DICTIONARY_MESSAGE in output_file.read_text())
        self.send_requests(1000)  # The agent learns of it from the reply to an append.

    def enter_tee_state(self, cluster: BenchmarkCluster, agent: Process) -> None:
        match self.case.state:
            case "healthy" | "shared_core" if self.case.proxy in FRONT_ENDS and self.case.rate:
                self.wait_for_dictionary()
            case "slow_candidate":
                command = cluster.build_command("worker", "--name", "local")
                self.start_process(command, self.cores.downstream)
                cluster.start_run()
                self.send_requests(2000)
                wait_until("the first verdict", lambda: cluster.read_compared_count() > 0)
            case "agent_paused":
                agent.send_signal(signal.SIGSTOP)
            case "agent_killed":
                agent.send_signal(signal.SIGKILL)
            case "log_paused":
                cluster.pause_log()
            case "log_cut_off":
                cluster.cut_off_log()

    def start_shadow(self) -> None:
        delay_ms = 1000 if self.case.state == "shadow_slow" else 0
        shadow = self.start_echo_server(proxies.SHADOW_PORT, delay_ms, self.cores.downstream)
        if self.case.state == "shadow_paused":
            shadow.send_signal(signal.SIGSTOP)

    def measure_case(self) -> Result:
        self.start_echo_server(proxies.UPSTREAM_PORT, 0, self.cores.upstream)
        cluster, processes = None, {}
        if self.case.has_tee:
            cluster = self.stack.enter_context(run_cluster(self.directory, self.cores.downstream))
        elif self.case.is_copying:
            self.start_shadow()
        if self.case.proxy != "direct":
            command = self.build_proxy_command(cluster.agent_socket if cluster else None)
            processes["proxy"] = self.start_process(command, self.cores.proxy)
            wait_for_port(self.port)
        if cluster:
            processes["agent"] = self.start_agent(cluster)
        if self.case.rate and not self.case.state.startswith("shadow_"):
            self.send_requests(PRIMING_REQUEST_COUNT, rate=BURST_RATE)
        if cluster:
            self.enter_tee_state(cluster, processes["agent"])
        is_saving = self.case.proxy in FRONT_ENDS and self.case.state in SAVING_STATES
        return self.measure_load(processes, cluster if is_saving else None)

    def measure_load(
        self, processes: dict[str, Process], cluster: BenchmarkCluster | None
    ) -> Result:
        saved_count = read_settled_saved_count(cluster) if cluster else 0
        command = self.build_load_command(
            f"--rate={self.case.rate}" if self.case.rate else "--threads=2",
            f"--seconds={self.seconds}",
            f"--warmup-seconds={WARMUP_SECONDS}",
            f"--body-bytes={self.case.body_bytes}",
            "--segment-seconds=1",
        )
        with subprocess.Popen(command, stdout=subprocess.PIPE) as load:
            time.sleep(WARMUP_SECONDS)
            samples = [Sample.read(processes)]
            while samples[-1].time + SAMPLE_SECONDS < samples[0].time + self.seconds:
                time.sleep(SAMPLE_SECONDS)
                samples.append(Sample.read(processes))
            summary = json.loads(load.communicate()[0])
        saved_count = read_settled_saved_count(cluster) - saved_count if cluster else 0
        us_per_core = 1e6 / (self.case.rate or summary["rate"])
        return Result(
            **{key: summary[key] for key in LOAD_KEYS},
            second_p99s_ms=[segment["p99_ms"] for segment in summary["segments"]],
            proxy_cpu_us=samples[-1].get_core_count_since(samples[0], "proxy") * us_per_core,
            agent_cpu_us=samples[-1].get_core_count_since(samples[0], "agent") * us_per_core,
            saved_ratio=saved_count / summary["request_count"] if cluster else None,
            resident_mib=[round(sample.resident_mib, 1) for sample in samples],
        )


def read_settled_saved_count(cluster: BenchmarkCluster) -> int:
    count = cluster.read_saved_count()
    while True:
        time.sleep(SETTLE_SECONDS)
        previous_count, count = count, cluster.read_saved_count()
        if count == previous_count:
            return count


def main() -> None:
    if [name for _, name in socket.if_nameindex()] != ["lo"]:
        sys.exit("the network namespace has an interface other than lo; use `make bench-gateway`")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    job = json.loads(sys.argv[1])
    with tempfile.TemporaryDirectory(prefix="shadowtee-") as directory, ExitStack() as stack:
        case, cores = Case(**job["case"]), Cores(**job["cores"])
        try:
            result = Bench(case, cores, job["seconds"], Path(directory), stack).measure_case()
        except TimeoutError:
            print((Path(directory) / "output.log").read_text(), file=sys.stderr)
            raise
    print(json.dumps(asdict(result)))


if __name__ == "__main__":
    main()

"""The result files of one scenario, and the figures that are derived from them."""

import gzip
import json
import statistics
from collections import defaultdict
from pathlib import Path
from typing import Any

from fleet.host import RESULT_FILE
from fleet.schedule import plan_phases
from fleet.topology import Topology


class Results:
    def __init__(self, topology: Topology, directory: Path) -> None:
        paths = directory.glob(f"*/{RESULT_FILE}")
        documents = [json.loads(gzip.decompress(path.read_bytes())) for path in paths]
        names = set(topology.list_hosts())
        self.topology = topology
        self.hosts = {result["host"]: result for result in documents if result["host"] in names}
        self.observer = self.hosts[topology.observer]
        self.phases = plan_phases(topology.phases, self.observer["start_time"])

    def list_loads(self, phase: str) -> dict[str, Any]:
        """Returns each gateway host's generator result."""
        loads = {name: result.get("load", {}).get(phase) for name, result in self.hosts.items()}
        return {name: load for name, load in loads.items() if load}

    def summarize_load(self, phase: str) -> dict[str, Any]:
        loads = self.list_loads(phase).values()
        return {
            "request_count": sum(load["request_count"] for load in loads),
            "error_count": sum(load["error_count"] for load in loads),
            "p99_ms": summarize_values([load["p99_ms"] for load in loads]),
            "p999_ms": summarize_values([load["p999_ms"] for load in loads]),
            "max_ms": summarize_values([load["max_ms"] for load in loads]),
        }

    def compute_added_p99(self, phase: str, segment_index: int, off_phase: str) -> dict[str, float]:
        """Subtracts from each gateway's p99 its own in the first segment of `off_phase`."""
        off_loads = self.list_loads(off_phase)
        return summarize_values(
            [
                load["segments"][segment_index]["p99_ms"] - off_loads[name]["segments"][0]["p99_ms"]
                for name, load in self.list_loads(phase).items()
                if segment_index < len(load["segments"])
            ]
        )

    def compute_rate(
        self, phase_name: str, *path: str, timeline: str = "timeline", start_ratio: float = 0.4
    ) -> int:
        """Returns the slope of a counter of the ledger, from `start_ratio` of the phase on."""
        phase = self.phases[phase_name]
        points = []
        for sample in self.observer[timeline]:
            if phase.start_time + phase.seconds * start_ratio <= sample["time"] <= phase.end_time:
                value = sample
                for key in path:
                    value = value[key]
                points.append((sample["time"] - phase.start_time, value))
        times, values = zip(*points, strict=True)
        return round(statistics.linear_regression(times, values).slope)

    def find_usage(self, host: str, wall_time: float) -> Any:
        """Returns the sample of `host` that is nearest to `wall_time`."""
        return min(self.hosts[host]["usage"], key=lambda usage: abs(usage["time"] - wall_time))

    def compute_costs(
        self, phase: str, rate: float, roles: dict[str, list[str]] | None = None
    ) -> dict[str, Any]:
        """Returns cores and sent MB/s per 100,000 requests/s, from 40% to 90% of `phase`."""
        times = [self.phases[phase].start_time + self.phases[phase].seconds * x for x in [0.4, 0.9]]
        roles = roles or {
            "gateway": self.topology.gateways,
            "log": self.topology.logs,
            "worker": self.topology.workers,
            "controller": self.topology.controllers,
        }
        cores: dict[str, float] = defaultdict(float)
        sent_mb: dict[str, float] = defaultdict(float)
        for role, names in roles.items():
            for name in filter(self.hosts.__contains__, names):
                before, after = (self.find_usage(name, time) for time in times)
                scale = 100_000 / rate / (after["time"] - before["time"])
                sent_mb[role] += (after["sent_bytes"] - before["sent_bytes"]) * scale / 1e6
                for process, seconds in after["cpu_seconds"].items():
                    key = f"{role} {process}" if process.startswith("host") else process
                    cores[key] += (seconds - before["cpu_seconds"].get(process, 0)) * scale
        return {
            "cores": {key: round(value, 2) for key, value in cores.items() if value >= 0.005},
            "sent_mb_per_second": {key: round(value, 1) for key, value in sent_mb.items()},
        }

    def find_peak_memory(self) -> dict[str, int]:
        """Returns the most MiB that any process of each kind has had resident."""
        peak_mib: dict[str, int] = defaultdict(int)
        for host in self.hosts.values():
            for usage in host["usage"]:
                for process, mib in usage["peak_mib"].items():
                    peak_mib[process] = max(peak_mib[process], mib)
        return peak_mib


def summarize_values(values: list[float]) -> dict[str, float]:
    """Summarizes one value from each gateway."""
    values = sorted(values)
    quantiles = {"min": 0, "median": 0.5, "p95": 0.95, "max": 1}
    return {name: round(values[round((len(values) - 1) * q)], 2) for name, q in quantiles.items()}

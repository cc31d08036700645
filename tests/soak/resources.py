"""Memory, descriptors and disk space of the nodes under `shadowtee up`."""

import contextlib
import subprocess
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from pathlib import Path


@dataclass
class Usage:
    """Each role's figures are those of its largest node."""

    rss_kib: dict[str, int]
    descriptor_counts: dict[str, int]
    disk_mib: int


def list_nodes(supervisor_id: int) -> dict[tuple[str, str], int]:
    """Return the process ID of each child of `shadowtee up`, by role and name."""
    nodes = {}
    for children in Path(f"/proc/{supervisor_id}/task").glob("*/children"):
        for process_id in children.read_text().split():
            with contextlib.suppress(OSError, IndexError, ValueError):
                arguments = Path(f"/proc/{process_id}/cmdline").read_text().split("\0")
                role = arguments[1]
                name = "serve" if role == "snapshot" else arguments[arguments.index("--name") + 1]
                nodes[role, name] = int(process_id)
    return nodes


def measure_usage(supervisor_id: int, data_directory: Path) -> Usage:
    # `du` exits with 1 if a file disappears while it runs.
    disk_usage = subprocess.run(["du", "-sm", data_directory], capture_output=True, check=False)
    usage = Usage({}, {}, int(disk_usage.stdout.split()[0]))
    for (role, _), process_id in list_nodes(supervisor_id).items():
        status = Path(f"/proc/{process_id}/status").read_text()
        rss_kib = int(status.partition("VmRSS:")[2].split()[0])
        descriptor_count = len(list(Path(f"/proc/{process_id}/fd").iterdir()))
        usage.rss_kib[role] = max(usage.rss_kib.get(role, 0), rss_kib)
        usage.descriptor_counts[role] = max(usage.descriptor_counts.get(role, 0), descriptor_count)
    return usage


def aggregate_usage(samples: list[Usage], aggregate: Callable[[Iterable[int]], int]) -> Usage:
    """Apply `aggregate` to each figure. One sample depends on what its node was doing."""

    def aggregate_roles(figures: list[dict[str, int]]) -> dict[str, int]:
        roles = sorted(set().union(*figures))
        return {role: aggregate(figure.get(role, 0) for figure in figures) for role in roles}

    return Usage(
        aggregate_roles([sample.rss_kib for sample in samples]),
        aggregate_roles([sample.descriptor_counts for sample in samples]),
        aggregate(sample.disk_mib for sample in samples),
    )


def compute_growth(first: dict[str, int], last: dict[str, int]) -> dict[str, float]:
    return {role: round(last[role] / first[role], 2) for role in first}

"""Prints where the time of a scenario went, as JSON with one object for each job.

Times are seconds from the start of the job.
"""

import argparse
import json
import math
import re
from collections import Counter
from pathlib import Path
from typing import Any

from fleet.results import Results
from fleet.schedule import get_checkout_phase
from fleet.topology import Topology

LAST_HOST_COUNT = 3
LARGEST_PROGRAM_COUNT = 8
LARGEST_CAUSE_COUNT = 16


def subtract_usage(results: Results, hosts: list[str], start: float, end: float) -> Counter[str]:
    """Returns the CPU seconds by kind, and the sent bytes, of `hosts` between two Unix times."""
    totals: Counter[str] = Counter()
    for host in filter(results.hosts.__contains__, hosts):
        before, after = results.find_usage(host, start), results.find_usage(host, end)
        totals.update(after["cpu_seconds"] | {"sent_bytes": after["sent_bytes"]})
        totals.subtract(before["cpu_seconds"] | {"sent_bytes": before["sent_bytes"]})
    return totals


def split_time(results: Results, hosts: list[str], start: float, end: float) -> dict[str, Any]:
    """Divides the cores' time, in percent.

    `sending` is the busy time outside the scenario's programs: the kernel's threads and interrupts,
    and a tunnel if the network has one. It also has a process's time after its last sample.
    """
    usage = subtract_usage(results, hosts, start, end)
    computing_seconds = min(usage["hosts' programs"], usage["hosts"])
    seconds = {
        "computing": computing_seconds,
        "sending": usage["hosts"] - computing_seconds,
        "disk": usage["hosts' I/O wait"],
        "stolen": usage["hosts' steal time"],
        "waiting": usage["hosts' idle time"],
    }
    total = sum(seconds.values())
    programs = [item for item in usage.most_common() if not item[0].startswith(("hosts", "sent_"))]
    return {name: round(100 * value / total, 1) for name, value in seconds.items()} | {
        "core_seconds": round(total),
        "sent_mb": round(usage["sent_bytes"] / 1e6),
        "program_seconds": {name: round(value) for name, value in programs[:LARGEST_PROGRAM_COUNT]},
    }


def describe_job(
    results: Results, start: float, finish_times: dict[str, float], roles: dict[str, list[str]]
) -> dict[str, Any]:
    """`finish_times` has the Unix time at which each host of the first of `roles` finished."""
    hosts = sorted(finish_times, key=finish_times.__getitem__)
    ranks = {
        f"{percent}%": hosts[math.ceil(len(hosts) * percent / 100) - 1] for percent in [50, 90, 100]
    }
    tail_start, end = finish_times[ranks["90%"]], finish_times[ranks["100%"]]

    def describe_host(host: str) -> dict[str, Any]:
        seconds = round(finish_times[host] - start, 1)
        return {"seconds": seconds} | split_time(results, [host], start, finish_times[host])

    return {
        "host_count": len(hosts),
        "finish_seconds": {
            name: round(finish_times[host] - start, 1) for name, host in ranks.items()
        },
        "until_90%": {
            role: split_time(results, names, start, tail_start) for role, names in roles.items()
        },
        "until_100%": {
            role: split_time(results, names, start, end) for role, names in roles.items()
        },
        "median_host": describe_host(ranks["50%"]),
        "last_hosts": {host: describe_host(host) for host in hosts[-LAST_HOST_COUNT:]},
    }


def describe_run(
    results: Results, deployment: str, run: dict[str, Any], start: float
) -> dict[str, Any]:
    """A worker has finished once its last partition of `run` has finished or has moved away."""
    topology, key = results.topology, f"{deployment} {run['run']}"
    is_echo = deployment == "echo"
    roles = {
        "workers": topology.workers if is_echo else topology.checkout_workers,
        "logs": topology.logs if is_echo else topology.checkout_logs,
    }
    if topology.checkout_production and not is_echo:
        roles["production"] = [topology.checkout_production]
    hosts = {name: host["partition_events"].get(key, {}) for name, host in results.hosts.items()}
    end_times = {
        name: [*it.get("finished", []), *it.get("stopped", [])] for name, it in hosts.items()
    }
    finish_times = {name: max(times) for name, times in end_times.items() if times}
    figures = describe_job(results, start, finish_times, roles)
    for name, host in figures["last_hosts"].items():
        host["events"] = {event: len(times) for event, times in hosts[name].items()}
    prefix = "" if is_echo else "checkout_"
    samples = results.observer[f"{prefix}waits"].get(run["run"], [])
    # Without times, counts and hosts' names.
    waits = Counter(re.sub(r"\S*\d\S*", "N", text) for time, text in samples if time >= start)
    counts = [
        (round(sample["time"] - start, 1), sample["runs"][run["run"]]["compared"])
        for sample in results.observer[f"{prefix}timeline"]
        if run["run"] in sample["runs"] and sample["time"] >= start
    ]
    verdict_count = run["ledger"]["compared"]
    cause_counts, cause_milliseconds = Counter[str](), Counter[str]()
    for result in results.hosts.values():
        for chain, counters in result["causes"].get(key, {}).items():
            cause_counts[chain] += counters["count"]
            cause_milliseconds[chain] += counters["milliseconds"]
    return figures | {
        "causes": {
            chain: {"count": cause_counts[chain], "seconds": round(milliseconds / 1000)}
            for chain, milliseconds in cause_milliseconds.most_common(LARGEST_CAUSE_COUNT)
        },
        "verdict_count": verdict_count,
        "verdict_delay": run["verdict_delay"],
        "seconds_until_share_of_verdicts": {
            f"{percent}%": next(
                (time for time, n in counts if n * 100 >= verdict_count * percent), None
            )
            for percent in [1, 10, 50, 90, 99, 100]
        },
        "partition_events": sum(
            (Counter({name: len(times) for name, times in it.items()}) for it in hosts.values()),
            Counter[str](),
        ),
        "waiting_for_percent": {
            text: round(100 * n / waits.total()) for text, n in waits.most_common()
        },
    }


def describe_jobs(results: Results) -> dict[str, Any]:
    observer, topology, jobs = results.observer, results.topology, {}
    if peak := results.phases.get("peak"):
        roles = {"gateways": topology.gateways, "logs": topology.logs}
        jobs["capture"] = describe_job(
            results, peak.start_time, observer["capture_finish_times"], roles
        )
    for name in ["peak", "burst", "loss"]:
        if "run" in observer.get(name, {}):
            jobs[name] = describe_run(
                results, "echo", observer[name], results.phases[name].start_time
            )
    if "run" in (checkout := observer.get("checkout", {})):
        start = get_checkout_phase(results.phases).start_time
        jobs["checkout"] = describe_run(results, "checkout", checkout, start)
        for name, replay in checkout["replays"].items():
            jobs[name] = describe_run(results, "checkout", replay, replay["start_time"])
    return jobs


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="from `fleet.configure`")
    parser.add_argument("results_directory", type=Path, help="has each host's output directory")
    arguments = parser.parse_args()
    results = Results(Topology.load(arguments.directory), arguments.results_directory)
    print(json.dumps(describe_jobs(results)))


if __name__ == "__main__":
    main()

"""Adds up the executions, timer steps and waits that a run's partitions log by cause."""

import re
from collections import Counter, defaultdict
from pathlib import Path

LOG_FILTER = "warn,shadowtee=info,shadowtee_replay::profile=debug"
LINE_PATTERN = re.compile(r" cause=/(\S+) count=(\d+) steps=(\d+) seconds=(\S+)")
END_PATTERN = re.compile(r"supervisor: (finished|stopped|failed)")
# The innermost causes that use executors. An execution is one of both sides, and the others of one.
WORK_NAMES = ("execution", "trial", "timers", "window_extension", "start", "restart")
PRINTED_ROW_COUNT = 24

Causes = dict[str, dict[str, float]]


def read_ended_partitions(directory: Path, run_number: int) -> str | None:
    """Return the log lines of the run's partitions, if each of those has ended."""
    paths = [*directory.glob("worker*.log"), *directory.glob("*/output/worker.*.log")]
    log = "".join(path.read_text(errors="replace") for path in paths)
    lines = re.findall(rf"(partition{{run={run_number} .*?}}): (.*)", log)
    started = {partition for partition, text in lines if ": replaying from " in text}
    ended = {partition for partition, text in lines if END_PATTERN.search(text)}
    return "\n".join(text for _, text in lines) + "\n" if started <= ended else None


def sum_causes(log: str) -> Causes:
    """Return the counters of each chain of causes that ends in work or in a wait."""
    causes: defaultdict[str, Counter[str]] = defaultdict(Counter)
    for chain, count, step_count, seconds in LINE_PATTERN.findall(log):
        if chain.split("/")[-1].startswith((*WORK_NAMES, "wait_")):
            counters = {"count": int(count), "step_count": int(step_count)}
            causes[chain].update(counters | {"milliseconds": round(float(seconds) * 1000)})
    return {chain: dict(counters) for chain, counters in causes.items()}


def summarize_causes(causes: Causes) -> dict[str, int]:
    """Return the number of each kind of work, and of all timer steps."""
    totals: Counter[str] = Counter()
    for chain, counters in causes.items():
        if (name := chain.split("/")[-1]) in WORK_NAMES:
            totals.update({name: int(counters["count"]), "timer_step": int(counters["step_count"])})
    return dict(totals)


def print_causes(causes: Causes) -> None:
    ordered = sorted(causes.items(), key=lambda item: -item[1]["milliseconds"])
    for title, is_wait in (("work", False), ("waits, which overlap", True)):
        print(f"  {title}, as count, timer steps and wall seconds:")
        rows = [row for row in ordered if row[0].split("/")[-1].startswith("wait_") == is_wait]
        for chain, counters in rows[: PRINTED_ROW_COUNT // (1 + is_wait)]:
            count, step_count = counters["count"], counters["step_count"]
            print(f"    {count:8}{step_count:9}{counters['milliseconds'] / 1000:9.1f}  {chain}")

"""Medians over rounds, and the figures that have targets."""

import math
from collections.abc import Callable
from statistics import median

from gateway.cases import FRONT_ENDS, SUITES, TEE_STATES, Case
from gateway.measure import Result

Results = dict[Case, list[Result]]
COLUMNS = "proxy state rps p50_ms p99_ms(min..max) added errors proxy+agent_cpu_us saved% MiB"


def get_p50_ms(result: Result) -> float:
    return math.inf if result.p50_ms is None else result.p50_ms


def get_p99_ms(result: Result) -> float:
    return math.inf if result.p99_ms is None else result.p99_ms


def get_cpu_us(result: Result) -> float:
    return result.proxy_cpu_us + result.agent_cpu_us


def compute_added(results: Results, case: Case, get_value: Callable[[Result], float]) -> float:
    """Returns how much the median of the case exceeds the median of its baseline."""
    return median(map(get_value, results[case])) - median(map(get_value, results[case.baseline]))


def format_row(results: Results, case: Case) -> str:
    rounds = results[case]
    has_baseline = case.rate and case.state != "off" and case.baseline in results
    p99s_ms = [get_p99_ms(each) for each in rounds]
    saved_ratios = [each.saved_ratio for each in rounds if each.saved_ratio is not None]
    cells = [
        f"{case.proxy} {case.state}",
        f"{median(each.rate for each in rounds):.0f}",
        f"{median(map(get_p50_ms, rounds)):.2f}",
        f"{median(p99s_ms):.2f}({min(p99s_ms):.2f}..{max(p99s_ms):.2f})",
        f"{compute_added(results, case, get_p99_ms):+.2f}" if has_baseline else "-",
        f"{sum(each.error_count for each in rounds)}",
        f"{median(each.proxy_cpu_us for each in rounds):.0f}"
        f"+{median(each.agent_cpu_us for each in rounds):.0f}",
        f"{median(saved_ratios) * 100:.0f}" if saved_ratios else "-",
        f"{max(max(each.resident_mib) for each in rounds):.0f}",
    ]
    return " ".join(cells)


def format_tables(results: Results) -> str:
    """Returns one table for each load."""
    tables: dict[str, list[str]] = {}
    for case in results:
        title = f"{case.body_bytes // 1024} KB bodies, {case.rate or 'unlimited'} requests/s"
        tables.setdefault(title, [title, COLUMNS]).append(format_row(results, case))
    return "\n\n".join("\n".join(lines) for lines in tables.values())


def summarize_burst(results: Results) -> dict[str, float]:
    def get_added_p99_ms(proxy: str, state: str) -> float:
        return compute_added(results, Case(proxy, state), get_p99_ms)

    def get_added_cpu_us(proxy: str) -> float:
        return compute_added(results, Case(proxy, "healthy"), get_cpu_us)

    added_p99s_ms = {
        f"{proxy}_added_p99_ms": max(get_added_p99_ms(proxy, state) for state in TEE_STATES)
        for proxy in FRONT_ENDS
    }
    added_cpu_us = max(map(get_added_cpu_us, FRONT_ENDS))
    return {
        "added_p99_ms": max(added_p99s_ms.values()),
        **added_p99s_ms,
        "control_p99_ms": max(
            abs(get_added_p99_ms(proxy, "off_again")) for proxy in ["gateway", "envoy"]
        ),
        "recorder_added_p99_ms": get_added_p99_ms("recorder", "healthy"),
        "added_cpu_ratio_to_envoy": added_cpu_us / get_added_cpu_us("envoy"),
        "saved_ratio_in_burst": min(
            each.saved_ratio or 0
            for proxy in FRONT_ENDS
            for each in results[Case(proxy, "healthy")]
        ),
    }


def summarize_saturation(results: Results) -> dict[str, float]:
    def get_rate(proxy: str) -> float:
        return median(result.rate for result in results[Case(proxy, "healthy", None)])

    rounds = results[Case("gateway", "healthy", None)]
    peer_rate = max(get_rate("nginx"), get_rate("envoy"))
    return {
        "gateway_throughput_ratio_to_best_peer": get_rate("gateway") / peer_rate,
        "gateway_saved_ratio_at_saturation": median(each.saved_ratio or 0 for each in rounds),
    }


def summarize_outage(results: Results) -> dict[str, float]:
    """Compares the peak memory of each run's last third with that of its middle third."""
    cases = [case for case in SUITES["outage"] if case.has_tee]
    series = [result.resident_mib for case in cases for result in results[case]]
    thirds = [(samples, len(samples) // 3) for samples in series if len(samples) >= 3]
    growths = [max(samples[-size:]) - max(samples[size:-size]) for samples, size in thirds]
    return {"outage_memory_growth_mib": max(growths)} if growths else {}


def summarize(results: Results, suites: list[str]) -> dict[str, float]:
    own_rounds = [
        rounds for case, rounds in results.items() if case.proxy not in ("nginx", "envoy")
    ]
    figures: dict[str, float] = {
        "user_error_count": sum(result.error_count for rounds in own_rounds for result in rounds)
    }
    for suite, summarize_suite in [
        ("burst", summarize_burst),
        ("saturation", summarize_saturation),
        ("outage", summarize_outage),
    ]:
        if suite in suites and all(case in results for case in SUITES[suite]):
            figures |= summarize_suite(results)
    return {key: round(value, 3) for key, value in figures.items()}

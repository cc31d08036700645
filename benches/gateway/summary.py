"""Medians over rounds, and the figures that have targets."""

import math
from collections.abc import Callable
from statistics import median

from gateway.cases import SUITES, TEE_STATES, Case
from gateway.measure import Result

Results = dict[Case, list[Result]]


def get_p99_ms(result: Result) -> float:
    return math.inf if result.p99_ms is None else result.p99_ms


def list_added(results: Results, case: Case, get_value: Callable[[Result], float]) -> list[float]:
    """Returns, for each round, how much the case exceeds its baseline of that round."""
    pairs = zip(results[case], results.get(case.baseline, []), strict=False)
    return [get_value(result) - get_value(baseline) for result, baseline in pairs]


def format_table(results: Results) -> str:
    lines = ["proxy state KiB rps p99_ms added_p99_ms(min..max) errors cpu_us saved% peak_MiB"]
    for case, rounds in results.items():
        added = list_added(results, case, get_p99_ms) if case.rate and case.state != "off" else []
        saved_ratios = [each.saved_ratio for each in rounds if each.saved_ratio is not None]
        cells = [
            f"{case.proxy} {case.state} {case.body_bytes // 1024}",
            f"{median(each.rate for each in rounds):.0f}",
            f"{median(map(get_p99_ms, rounds)):.2f}",
            f"{median(added):+.2f}({min(added):.2f}..{max(added):.2f})" if added else "-",
            f"{sum(each.error_count for each in rounds)}",
            f"{median(each.cpu_us for each in rounds):.0f}",
            f"{median(saved_ratios) * 100:.0f}" if saved_ratios else "-",
            f"{max(max(each.resident_mib, default=0) for each in rounds):.0f}",
        ]
        lines.append(" ".join(cells))
    return "\n".join(lines)


def summarize_states(results: Results) -> dict[str, float]:
    def get_added_p99_ms(proxy: str, state: str) -> float:
        return median(list_added(results, Case(proxy, state), get_p99_ms))

    def get_added_cpu_us(proxy: str) -> float:
        return median(list_added(results, Case(proxy, "healthy"), lambda result: result.cpu_us))

    proxies = ["gateway", "module"]
    return {
        "added_p99_ms": max(
            get_added_p99_ms(each, state) for each in proxies for state in TEE_STATES
        ),
        "control_p99_ms": max(
            abs(get_added_p99_ms(each, "off_again")) for each in ["gateway", "envoy"]
        ),
        "recorder_added_p99_ms": get_added_p99_ms("recorder", "healthy"),
        "added_cpu_ratio_to_envoy": max(map(get_added_cpu_us, proxies)) / get_added_cpu_us("envoy"),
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
    series = [result.resident_mib for case in SUITES["outage"] for result in results[case]]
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
        ("states", summarize_states),
        ("saturation", summarize_saturation),
        ("outage", summarize_outage),
    ]:
        if suite in suites:
            figures |= summarize_suite(results)
    return {key: round(value, 3) for key, value in figures.items()}

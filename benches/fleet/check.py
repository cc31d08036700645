"""Checks a scenario's results. Prints its figures as JSON, and exits with 1 if a check fails."""

import argparse
import json
import sys
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any

from fleet.probes import CUSTOMER, SESSION_REQUEST_COUNT
from fleet.results import Results, summarize_values
from fleet.schedule import BURST_SEGMENTS, SEGMENT_SECONDS, Phase, get_checkout_phase
from fleet.topology import Topology
from tests.accuracy.scoring import WRONG_OUTCOMES

MAX_ADDED_P99_MS = 1
# `closing_lag` plus twice `call_window` is 20 s. A run that needs longer after its end was behind.
MAX_FINISH_SECONDS = 22
MIN_CORRECT_RATIO = 0.999
MIN_RECALL = 0.99
MIN_WHOLE_SESSION_RATIO = 0.9
MAX_RATE_DEVIATION = 0.15
MAX_LEADER_RECOVERY_SECONDS = 2
MAX_WORKER_RECOVERY_SECONDS = 15
SESSION_DROP_REASONS = {"session_shed", "shadow_lag"}

# The figures, and whether each check has passed.
Outcome = tuple[dict[str, Any], dict[str, bool]]


def check_hosts(results: Results) -> Outcome:
    missing = [name for name in results.topology.list_hosts() if name not in results.hosts]
    errors = {name: host["errors"] for name, host in results.hosts.items() if host["errors"]}
    for task, result in results.observer.items():
        if isinstance(result, dict) and "error" in result:
            errors[task] = result["error"]
    killed = {*results.topology.list_lost_gateways()}
    killed |= {name for name, host in results.hosts.items() if "lost_worker_time" in host}
    ended = {
        name: host["ended_processes"]
        for name, host in results.hosts.items()
        if host["ended_processes"] and name not in killed
    }
    figures = {"missing": missing, "errors": errors, "ended_processes": ended}
    return figures, {"every host ran its whole schedule": not (missing or errors or ended)}


def check_run(results: Results, name: str) -> Outcome:
    """Checks what must hold in every phase that a live run compares."""
    run, load = results.observer[name], results.summarize_load(name)
    ledger, probes = run["ledger"], run.get("probes", {"request_count": 0, "error_count": 0})
    sent_count = load["request_count"] + probes["request_count"]
    # `gateway_lost` is an upper bound. `check_ledger` compares each surviving gateway exactly.
    excess_count = ledger["copied"] - sent_count
    settled_count = ledger["compared"] + sum(ledger["dropped"].values())
    segments = range(results.phases[name].seconds // SEGMENT_SECONDS)
    names = BURST_SEGMENTS if name == "burst" else list(map(str, segments))
    off_phase = f"{results.phases[name].load}_off"
    added = {names[index]: results.compute_added_p99(name, index, off_phase) for index in segments}
    figures = run | {"load": load, "sent_count": sent_count, "added_p99_ms": added}
    figures["off_against_off_p99_ms"] = results.compute_added_p99(off_phase, 1, off_phase)
    figures["off_p99_ms"] = results.summarize_load(off_phase)["p99_ms"]
    return figures, {
        "no user error": load["error_count"] + probes["error_count"] == 0,
        "the ledger agrees with the generators": (
            0 <= excess_count <= ledger["dropped"].get("gateway_lost", 0)
        ),
        "every copy is compared or dropped": settled_count == ledger["copied"],
        "every verdict is a match": run["verdicts"]["match"] == ledger["compared"] > 0,
        "the median gateway's added p99 is within 1 ms": all(
            summary["median"] <= MAX_ADDED_P99_MS for summary in added.values()
        ),
    }


def check_peak(results: Results) -> Outcome:
    figures, checks = check_run(results, "peak")
    figures["saved_per_second"] = rate = results.compute_rate("peak", "saved")
    figures["compared_per_second"] = results.compute_rate(
        "peak", "runs", figures["run"], "compared"
    )
    figures["per_100000_requests_per_second"] = results.compute_costs("peak", rate)
    return figures, checks | {
        "everything is compared": figures["ledger"]["compared"] == figures["sent_count"],
        "the run kept up": (figures["finish_seconds"] or float("inf")) <= MAX_FINISH_SECONDS,
    }


def check_checkout_run(results: Results, phase: Phase, figures: dict[str, Any]) -> Outcome:
    """Checks the verdicts that a run of the checkout has."""
    topology = results.topology
    path = ["runs", figures["run"], "compared"]
    rate, final_rate = (
        results.compute_rate(phase.name, *path, timeline="checkout_timeline", start_ratio=ratio)
        for ratio in [0.6, 0.8]
    )
    roles = {
        "log": topology.checkout_logs,
        "worker": topology.checkout_workers[: phase.worker_count],
    }
    figures = figures | {"compared_per_second": rate, "final_compared_per_second": final_rate}
    figures["per_100000_requests_per_second"] = results.compute_costs(phase.name, rate, roles)
    return figures, check_score(figures)


def check_score(figures: dict[str, Any]) -> dict[str, bool]:
    score = figures["score"]
    return {
        "the verdicts are correct": score["correct_ratio"] >= MIN_CORRECT_RATIO
        and score["min_recall"] >= MIN_RECALL,
        "no verdict is wrong": score["outcomes"].keys().isdisjoint(WRONG_OUTCOMES),
        "every verdict is scored": score["request_count"] == figures["ledger"]["compared"],
        "the requests ran on production's states": figures["stages"].keys() == {"point_in_time"},
    }


def check_checkout(results: Results) -> Outcome:
    run = {key: value for key, value in results.observer["checkout"].items() if key != "replays"}
    figures, checks = check_checkout_run(results, get_checkout_phase(results.phases), run)
    ledger, traffic = figures["ledger"], figures["traffic"]
    return figures, checks | {
        "no user error": traffic["error_count"] == 0,
        "the ledger agrees with the generator": ledger["copied"] == traffic["request_count"],
        "everything is compared": ledger["compared"] == traffic["request_count"],
        "the run kept up": (figures["finish_seconds"] or float("inf")) <= MAX_FINISH_SECONDS,
    }


def check_whole_replay(results: Results) -> Outcome:
    figures = results.observer["checkout"]["replays"]["checkout_replay"]
    request_count = results.observer["checkout"]["traffic"]["request_count"]
    return figures, check_score(figures) | {
        "the run finished": figures["finish_seconds"] is not None,
        "everything is compared": figures["ledger"]["compared"] == request_count,
    }


def check_checkout_replay(results: Results, phase: Phase) -> Outcome:
    replays = results.observer["checkout"]["replays"]
    figures, checks = check_checkout_run(results, phase, replays[phase.name])
    smallest = results.phases[list(replays)[-1]]
    smallest_figures, _ = check_checkout_run(results, smallest, replays[smallest.name])
    speedup = figures["compared_per_second"] / smallest_figures["compared_per_second"]
    size_ratio = (phase.worker_count or 0) / (smallest.worker_count or 0)
    figures["share_of_linear"] = round(speedup / size_ratio, 2)
    # Commits that the run's first confirmations have held back arrive at once, and distort a slope.
    rate_ratio = figures["final_compared_per_second"] / figures["compared_per_second"]
    return figures, checks | {
        "the rate was steady": abs(rate_ratio - 1) <= MAX_RATE_DEVIATION,
        "nothing is dropped": not figures["ledger"]["dropped"],
        "the backlog outlasted the measurement": figures["ledger"]["pending"] > 0,
    }


def check_burst(results: Results) -> Outcome:
    figures, checks = check_run(results, "burst")
    sessions = {int(size): count for size, count in figures["sessions_by_verdict_count"].items()}
    compared_count = sum(size * count for size, count in sessions.items())
    whole_ratio = sessions.get(SESSION_REQUEST_COUNT, 0) * SESSION_REQUEST_COUNT / compared_count
    compared_ratio = compared_count / figures["probes"]["request_count"]
    figures["probe_requests"] = {
        "compared": round(compared_ratio, 4),
        "compared_in_whole_sessions": round(whole_ratio, 4),
        "the_same_with_random_drops": round(compared_ratio ** (SESSION_REQUEST_COUNT - 1), 4),
    }
    figures["probes"] = {key: figures["probes"][key] for key in ["request_count", "error_count"]}
    figures["catch_up_seconds"] = find_catch_up_seconds(results)
    return figures, checks | {
        "only sessions are shed": figures["ledger"]["dropped"].keys() <= SESSION_DROP_REASONS,
        "the compared sessions are whole": whole_ratio >= MIN_WHOLE_SESSION_RATIO,
        "the log recovered from its pause": figures["catch_up_seconds"] is not None,
    }


def find_catch_up_seconds(results: Results) -> float | None:
    """Returns the time from the log's resumption until a ledger that counts all but one second of
    the traffic so far as saved or dropped."""
    phase, topology = results.phases["burst"], results.topology
    resume_time = phase.get_segment_time("recovering")
    rate = topology.burst_rate * len(topology.gateways)
    timeline = results.observer["timeline"]
    initial_count = max(s["copied"] for s in timeline if s["time"] < phase.start_time - 1)
    for sample in timeline:
        sent_count = rate * (min(sample["time"], phase.end_time) - phase.start_time)
        settled_count = sample["copied"] - sample["in_flight"] - initial_count
        if sample["time"] > resume_time and sent_count - settled_count < rate:
            return round(float(sample["time"] - resume_time), 1)
    return None


def check_loss(results: Results) -> Outcome:
    figures, checks = check_run(results, "loss")
    samples, hosts = results.observer["recovery"], results.hosts

    figures["election_seconds"] = sorted(
        seconds for host in hosts.values() for seconds in host.get("election_seconds", [])
    )
    # For each surviving gateway, until the last of the lost node's shards acknowledged an append.
    survivors = set(results.topology.gateways) - set(results.topology.list_lost_gateways())
    lost_shards = next(host["lost_shards"] for host in hosts.values() if "lost_shards" in host)
    resumptions = [hosts[name]["append_resume_seconds"] for name in survivors]
    figures["append_resume_seconds"] = resume_seconds = summarize_values(
        [max(times.get(str(shard), float("inf")) for shard in lost_shards) for times in resumptions]
    )
    partition_count = results.topology.shard_count * results.topology.sandboxes_per_shard
    loss_time = next(h["lost_worker_time"] for h in hosts.values() if "lost_worker_time" in h)
    times = [s["time"] for s in samples if s["replaying"] == partition_count]
    recovery_time = min((time for time in times if time > loss_time), default=float("inf"))
    figures["worker_recovery_seconds"] = round(recovery_time - loss_time, 1)
    return figures, checks | {
        "only the lost gateways' copies are dropped": (
            figures["ledger"]["dropped"].keys() <= {"gateway_lost"}
        ),
        "every shard accepts every gateway's appends again in 2 s": (
            resume_seconds["max"] <= MAX_LEADER_RECOVERY_SECONDS
        ),
        "every partition is replaying again in 15 s": (
            figures["worker_recovery_seconds"] <= MAX_WORKER_RECOVERY_SECONDS
        ),
    }


def check_tokens(results: Results) -> Outcome:
    tokens, topology = results.observer["tokens"], results.topology
    bodies = tokens["masked_bodies"]
    refused = results.observer["ledger"]["producers"][topology.observer]
    figures = tokens | {"probe_ids": len(tokens["probe_ids"]), "wrong_key_ledger": refused}
    return figures, {
        "no user error": tokens["error_count"] == 0,
        "each gateway with the key saved its probe, and no other": (
            tokens["probe_ids"] == list(range(len(topology.gateways)))
        ),
        "the probes have one session and one set of tokens": len(bodies) == 1,
        "the values are masked": not any(v in body for v in CUSTOMER.values() for body in bodies),
        "the wrong key is refused": (
            refused == {"copied": 1, "saved": 0, "dropped": {"masking_mismatch": 1}}
        ),
        "status names the agent": any(topology.observer in text for text in tokens["problems"]),
    }


def check_ledger(results: Results) -> Outcome:
    """Compares the tees that were not lost with their generators, over the whole scenario."""
    ledger, topology = results.observer["ledger"], results.topology
    copying_phases = [phase.name for phase in results.phases.values() if phase.is_copying]
    loads = [results.list_loads(name) for name in copying_phases]
    lost = topology.list_lost_gateways()
    probe_counts = results.observer.get("burst", {}).get("probes", {}).get("counts_by_gateway", {})
    wrong_counts = {}
    for name in topology.gateways:
        sent_count = sum(load[name]["request_count"] for load in loads if name in load)
        sent_count += probe_counts.get(name, 0) + ("tokens" in results.phases)
        producer = ledger["producers"][name]
        excess_count = producer["copied"] - sent_count
        written_off_count = producer["dropped"].get("gateway_lost", 0) if name in lost else 0
        if not 0 <= excess_count <= written_off_count:
            wrong_counts[name] = producer | {"sent": sent_count}
    cluster = ledger["cluster"]
    stored_bytes = sum(shard["stored_bytes"] for shard in ledger["status"]["shards"])
    figures = {key: cluster[key] for key in ["copied", "saved", "dropped", "in_flight"]}
    figures["stored_bytes_per_capture"] = round(stored_bytes / cluster["saved"])
    figures["peak_mib"] = results.find_peak_memory()
    figures["wrong_counts"] = dict(list(wrong_counts.items())[:5])
    return figures, {
        "each tee's count equals its generator's": not wrong_counts,
        "the totals reconcile": (
            cluster["copied"] == cluster["saved"] + sum(cluster["dropped"].values())
        ),
    }


def check_overload(results: Results) -> Outcome:
    load, rate = results.summarize_load("overload"), results.compute_rate("overload", "saved")
    figures = {"load": load, "copied_per_second": results.compute_rate("overload", "copied")}
    figures |= {"saved_per_second": rate, "costs": results.compute_costs("overload", rate)}
    return figures, {"no user error": load["error_count"] == 0}


def check_replay(results: Results) -> Outcome:
    figures = results.observer["replay"]
    rate = results.compute_rate("replay", "runs", figures["run"], "compared")
    figures |= {"compared_per_second": rate, "costs": results.compute_costs("replay", rate)}
    return figures, {
        "every verdict is a match": figures["verdicts"]["match"]
        == sum(figures["verdicts"].values()),
        "the backlog outlasted the measurement": figures["ledger"]["pending"] > 0,
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="from `fleet.configure`")
    parser.add_argument("results_directory", type=Path, help="has each host's output directory")
    arguments = parser.parse_args()
    results = Results(Topology.load(arguments.directory), arguments.results_directory)
    sections: dict[str, Callable[[Results], Outcome]] = {
        "hosts": check_hosts,
        "tokens": check_tokens,
        "peak": check_peak,
        "checkout": check_checkout,
        "checkout_replay": check_whole_replay,
        "burst": check_burst,
        "loss": check_loss,
        "overload": check_overload,
        "replay": check_replay,
        "ledger": check_ledger,
    }
    for phase in results.phases.values():
        if phase.worker_count:
            sections[phase.name] = partial(check_checkout_replay, phase=phase)
    figures, failures = {}, []
    for name, check_section in sections.items():
        if name == "hosts" or name in results.observer or name in results.phases:
            try:
                figures[name], checks = check_section(results)
            except (LookupError, StopIteration, TypeError, ValueError, ZeroDivisionError) as error:
                checks = {f"its results are complete ({error!r})": False}
            for description, has_passed in checks.items():
                print(
                    f"{'ok' if has_passed else 'FAILED':6} {name}: {description}", file=sys.stderr
                )
                failures += [] if has_passed else [f"{name}: {description}"]
    print(json.dumps(figures | {"failures": failures}))
    sys.exit(1 if failures else 0)


if __name__ == "__main__":
    main()

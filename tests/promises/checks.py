"""One function for each promise. Each yields its violations."""

import datetime
import itertools
import json
import re
from collections import Counter
from collections.abc import Iterator

from promises.evidence import Evidence, get_request_id, overlaps_outage
from promises.plan import REPLAYS, RUNS
from promises.planted import KEPT_MARKER, find_values
from promises.records import Json, parse_records

# Every fault lasts at least this long, so a request that waits for one can exceed it.
MAX_LATENCY_SECONDS = 1
RECOVERED_SECONDS = 10
# These name a gap in the captures or a failure of production. No other reason is justified.
LOSS_REASONS = {
    "incomplete_recording",
    "production_failed",
    "session_gap",
    "stale_state",
    "uncertain_order",
}
# The share of correct verdicts among the intact requests, and among those that name no loss.
MIN_CORRECT_RATIO, MIN_CORRECT_RATIO_WITHOUT_LOSSES = 0.8, 0.99


def list_protected_requests(evidence: Evidence) -> list[Json]:
    """Returns the requests during which no proxy on their own path was killed or paused."""
    hosts = evidence.plan.list_hosts("gateway")
    outages = {host: evidence.list_outages(host, "gateway") for host in hosts}
    recorder_outages = evidence.list_outages("production", "recorder")
    return [
        request
        for request in evidence.requests.values()
        if not overlaps_outage(request, outages[request["gateway"]])
        and not (
            request["target"].endswith("checkout") and overlaps_outage(request, recorder_outages)
        )
    ]


def check_users_succeed(evidence: Evidence) -> Iterator[str]:
    database_failures = evidence.list_database_failures()
    for request in list_protected_requests(evidence):
        if request["status"] != (503 if request["id"] in database_failures else 200):
            yield f"{request['id']} got status {request['status']}, error {request['error']}"


def check_users_do_not_wait(evidence: Evidence) -> Iterator[str]:
    for request in list_protected_requests(evidence):
        if (latency := request["time"] - request["start_time"]) > MAX_LATENCY_SECONDS:
            yield f"{request['id']} through {request['gateway']} took {latency:.2f} s"


def check_exchanges_unchanged(evidence: Evidence) -> Iterator[str]:
    served = {entry["id"]: entry for entry in evidence.service_requests}
    for request_id, request in evidence.requests.items():
        entry = served.get(request_id, {})
        if request["status"] == 200 and any(
            entry.get(field) != request[field] for field in ("request", "response")
        ):
            yield f"{request_id}: the client and the service recorded different bodies"


def check_providers(evidence: Evidence) -> Iterator[str]:
    """Each checkout of production makes one call to each provider, and nothing else makes any."""
    served = {entry["id"] for entry in evidence.service_requests}
    counts = Counter((call["id"], call["host"]) for call in evidence.provider_calls)
    for call in evidence.provider_calls:
        is_unmasked = bool(find_values(json.dumps(call["request"]).encode()))
        is_single = counts[call["id"], call["host"]] == 1
        if not (call["is_production"] and call["id"] in served and is_unmasked and is_single):
            yield f"{call['host']} received a call that production did not make: {call}"
        if "shadowtee" in call["baggage"]:
            yield f"{call['host']} received the baggage {call['baggage']}"


def check_canaries(evidence: Evidence) -> Iterator[str]:
    messages = Counter(message["data"] for message in evidence.canary_messages)
    if not messages.pop("control", 0):
        yield "no canary recorded its control message"
    yield from (f"canaries received {data!r} {count} times" for data, count in messages.items())


def check_production_database(evidence: Evidence) -> Iterator[str]:
    for line in evidence.database_log:
        if re.search("authorized: user=shop (?!.*application_name=production)", line):
            yield f"a connection that is not production's: {line}"
        if re.match(r"reader\|LOG: +(statement|execute)", line):
            yield f"the snapshot role wrote: {line}"
    expected = Counter(
        entry["id"]
        for entry in evidence.service_requests
        if entry["status"] == 200 and entry["request"] and "tip_cents" not in entry["request"]
    )
    actual = Counter(evidence.history_rows)
    expected.update(evidence.list_unacknowledged_writes() & actual.keys())
    for request_id in (actual - expected) + (expected - actual) + (actual - Counter(set(actual))):
        yield f"{request_id} wrote {actual[request_id]} rows in production"


def check_captures_survive(evidence: Evidence) -> Iterator[str]:
    """A closed time range has the same captures at the end as when it was first read."""
    samples = [sample for sample in evidence.list_commands("export_sample") if not sample["status"]]
    if not any(sample["stdout"] for sample in samples):
        yield "no export during the load returned a capture"
    for sample in samples:
        start, end = (
            int(datetime.datetime.fromisoformat(sample["arguments"][index]).timestamp()) * 10**9
            for index in (3, 5)
        )
        earlier = parse_records(sample["stdout"])
        final = [capture for capture in evidence.captures if start < capture["timestamp"] <= end]
        if earlier != final:
            yield f"{sample['arguments']}: {len(earlier)} captures then, {len(final)} at the end"


def check_captures_faithful(evidence: Evidence) -> Iterator[str]:
    """Each capture is of one request that was sent, and has its kept values."""
    seen_ids = set()
    for capture in evidence.list_inbound_captures():
        request_id = get_request_id(capture)
        request = evidence.requests.get(request_id)
        if request is None or request_id in seen_ids:
            yield f"{request_id} was saved more often than it was sent"
        elif request["status"] == 200:
            saved = json.loads(capture["response"]["body"]) if capture["response"] else {}
            for field in request["response"].keys() - {"full_name", "email", "note"}:
                if saved.get(field) != request["response"][field]:
                    yield f"{request_id} was saved with {field} = {saved.get(field)}"
        seen_ids.add(request_id)


def check_session_order(evidence: Evidence) -> Iterator[str]:
    for session, pairs in evidence.group_captures_by_session().items():
        steps = [request["step"] for request, _ in pairs if request["status"]]
        session_ids = {capture["session"] for _, capture in pairs}
        if steps != sorted(steps) or len(session_ids) != 1:
            yield f"session {session} is saved as {session_ids}, in the order {steps}"


def check_masking(evidence: Evidence) -> Iterator[str]:
    findings = {path: found for scan in evidence.scans for path, found in scan["findings"].items()}
    for index, command in enumerate(evidence.commands):
        output = command["stdout"] + command["stderr"]
        findings[f"{command['label']} (command {index})"] = find_values(output.encode())
    for source in ("/snapshots/", "export "):
        if not any(source in name and KEPT_MARKER in found for name, found in findings.items()):
            yield f"the search did not find the kept value in {source}"
    for name, found in findings.items():
        if secrets := set(found) - {KEPT_MARKER}:
            yield f"{name} contains {secrets}"


def check_ledger_equations(evidence: Evidence) -> Iterator[str]:
    """The equations hold at every sample, and what was saved or compared stays so."""
    samples = [sample for sample in evidence.list_commands("ledger_sample") if sample["stdout"]]
    ledgers = [*(json.loads(sample["stdout"]) for sample in samples), evidence.ledger]
    for index, ledger in enumerate(ledgers):
        total = ledger["cluster"]
        if total["copied"] != total["saved"] + sum(total["dropped"].values()) + total["in_flight"]:
            yield f"sample {index}: the cluster does not reconcile: {total}"
        if "log_lost" in total["dropped"]:
            yield f"sample {index}: the log has lost saved captures: {total}"
        for run in ledger["runs"].values():
            if run["saved"] != run["compared"] + sum(run["dropped"].values()) + run["pending"]:
                yield f"sample {index}: a run does not reconcile: {run}"
    for index, (earlier, later) in enumerate(itertools.pairwise(ledgers)):
        if later["cluster"]["saved"] < earlier["cluster"]["saved"] or any(
            later["runs"].get(number, {}).get("compared", -1) < run["compared"]
            for number, run in earlier["runs"].items()
        ):
            yield f"saved or compared fell after sample {index}"


def check_copied_count(evidence: Evidence) -> Iterator[str]:
    """`copied` counts what each gateway received. Only `gateway_lost` may exceed that."""
    served = {entry["id"] for entry in evidence.service_requests}
    for host in evidence.plan.list_hosts("gateway"):
        requests = [request for request in evidence.requests.values() if request["gateway"] == host]
        minimum = sum(request["id"] in served for request in requests)
        maximum = sum(request["error"] != "ConnectionRefusedError" for request in requests)
        producers = evidence.ledger["producers"].values()
        ledgers = [producer["ledger"] for producer in producers if producer["tee_name"] == host]
        copied = sum(ledger["copied"] for ledger in ledgers)
        lost = sum(ledger["dropped"].get("gateway_lost", 0) for ledger in ledgers)
        if copied < minimum or copied - lost > maximum:
            yield f"{host} received {minimum} to {maximum}, but copied {copied} with {lost} lost"


def check_ledger_matches_records(evidence: Evidence) -> Iterator[str]:
    """At the end, each saved capture has one verdict or is counted as dropped."""
    capture_ids = Counter(capture["id"] for capture in evidence.list_inbound_captures())
    total = evidence.ledger["cluster"]
    if total["saved"] != capture_ids.total() or total["in_flight"]:
        yield f"the log has {capture_ids.total()} requests, but the ledger is {total}"
    for label, verdicts in evidence.verdicts.items():
        run = evidence.ledger["runs"].get(str(RUNS.index(label) + 1))
        verdict_ids = Counter(verdict["capture_id"] for verdict in verdicts)
        expected = (capture_ids.total(), len(verdicts), 0)
        if not run or (run["saved"], run["compared"], run["pending"]) != expected:
            yield f"{label}: {len(verdicts)} verdicts of {total['saved']} saved, but ledger {run}"
        for capture_id in verdict_ids - capture_ids:
            yield f"{label}: {capture_id} has more verdicts than captures"


def grade_verdicts(evidence: Evidence, run: str) -> dict[str, str]:
    """Maps each request with a verdict to `correct`, `wrong` or its inconclusive reason."""
    statuses = {entry["id"]: entry["status"] for entry in evidence.service_requests}
    grades = {}
    for verdict in evidence.verdicts[run]:
        request = evidence.requests[verdict["headers"]["x-request-id"]]
        is_regression = run == "live" and request["regression"]
        if verdict["verdict"] == "inconclusive":
            grades[request["id"]] = verdict["reason"]
        elif is_regression and statuses.get(request["id"]) != 200:
            # The request may have failed before it reached the regression.
            grades[request["id"]] = "unknown"
        else:
            expected = "mismatch" if is_regression else "match"
            grades[request["id"]] = "correct" if verdict["verdict"] == expected else "wrong"
    return grades


def check_verdicts(evidence: Evidence) -> Iterator[str]:
    for run, verdicts in evidence.verdicts.items():
        grades = grade_verdicts(evidence, run)
        for verdict in verdicts:
            request = evidence.requests[verdict["headers"]["x-request-id"]]
            if grades[request["id"]] == "wrong":
                yield (
                    f"{run}: {request['id']} {request['target']} with regression "
                    f"{request['regression']} is a {verdict['verdict']}: {verdict['differences']}"
                )


def check_reproduction(evidence: Evidence) -> Iterator[str]:
    """An unchanged version differs from production only after a loss that the verdict names.

    A replay that omits or reorders a request changes both sides alike, so it gives no mismatch.
    """
    for run in REPLAYS:
        for verdict in evidence.verdicts[run]:
            if verdict["verdict"] == "inconclusive" and verdict["reason"] not in LOSS_REASONS:
                request_id = verdict["headers"]["x-request-id"]
                yield f"{run}: {request_id} is {verdict['reason']}: {verdict['differences']}"


def list_intact_requests(evidence: Evidence) -> Iterator[Json]:
    """Yields each session's requests until the first one that failed or that the log lacks."""
    for pairs in evidence.group_captures_by_session().values():
        for step, (request, _) in enumerate(pairs, start=1):
            if (request["step"], request["status"]) != (step, 200):
                break
            yield request


def check_correct_ratios(evidence: Evidence) -> Iterator[str]:
    """A fault may delay the verdict of an intact request, but must not make it inconclusive."""
    for run in evidence.verdicts:
        grades = grade_verdicts(evidence, run)
        counts = Counter(grades.get(request["id"]) for request in list_intact_requests(evidence))
        loss_count = sum(counts[reason] for reason in LOSS_REASONS)
        for request_count, min_ratio in [
            (counts.total(), MIN_CORRECT_RATIO),
            (counts.total() - loss_count, MIN_CORRECT_RATIO_WITHOUT_LOSSES),
        ]:
            if counts["correct"] < min_ratio * max(request_count, 1):
                yield f"{run}: below {min_ratio} of {request_count} requests are correct: {counts}"


def check_recovery(evidence: Evidence) -> Iterator[str]:
    """Dropping every copy would keep the promises. Sessions after the faults must be judged."""
    start_time = evidence.plan.start_time + evidence.plan.duration - RECOVERED_SECONDS
    requests = evidence.requests.values()
    earlier = {request["session"] for request in requests if request["start_time"] < start_time}
    for run in evidence.verdicts:
        grades = grade_verdicts(evidence, run)
        for request in requests:
            if request["session"] not in earlier and grades.get(request["id"]) != "correct":
                yield f"{run}: {request['id']} is {grades.get(request['id'], 'without a verdict')}"


def check_nodes_and_commands(evidence: Evidence) -> Iterator[str]:
    """No node exits by itself, the runs finish, and the gate refuses the regressions."""
    for event in evidence.events:
        if event["event"] == "unexpected_exit":
            yield f"{event['role']} on {event['host']} exited with status {event['status']}"
    for label, expected_status in {"finish": 0, "ledger": 0, "export": 0, "live_gate": 1}.items():
        for command in evidence.list_commands(label):
            if command["status"] != expected_status:
                yield f"{command['arguments']} exited with {command['status']}: {command['stderr']}"
    errors = {scan["host"]: scan["errors"] for scan in evidence.scans}
    for host in evidence.plan.hosts.keys() - {"observer"}:
        yield from (f"harness on {host}: {error}" for error in errors.get(host, ["no final scan"]))

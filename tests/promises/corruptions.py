"""For each check, changes to the evidence that it must report."""

import json
import re
from collections.abc import Callable, Iterator

from promises import checks, own_writes
from promises.evidence import Evidence, get_request_id
from promises.planted import CARDS
from promises.records import Json
from promises.shop.service import DATABASE_FAILURE

Check = Callable[[Evidence], Iterator[str]]
Corruption = Callable[[Evidence], object]


def get_first_request(evidence: Evidence) -> Json:
    return next(iter(evidence.requests.values()))


def find_verdict(evidence: Evidence, text: str) -> Json:
    return next(verdict for verdict in evidence.verdicts["live"] if text in json.dumps(verdict))


def swap_first_requests(evidence: Evidence) -> None:
    (first, _), (second, _) = evidence.group_captures_by_session()[0][:2]
    first["step"], second["step"] = second["step"], first["step"]


def replace_reads(evidence: Evidence, replacement: str, pattern: str = r"s2 s3\b") -> None:
    """Replaces `pattern` in the candidate's first read that has it."""
    difference = next(
        difference
        for verdict in evidence.verdicts["live"]
        for difference in verdict["differences"]
        if difference["field"] == "body.writes"
        and re.search(pattern, difference["candidate"] or "")
    )
    difference["candidate"] = re.sub(pattern, replacement, difference["candidate"])


def drop_first_item_write(evidence: Evidence) -> None:
    """Makes a sandbox without production's rows read the write of a dropped copy."""
    probe = next(item for item in own_writes.list_probes(evidence) if "s3" in item.actual_steps)
    request_id = f"r{probe.request['session']}x3"
    captures = evidence.list_inbound_captures()
    evidence.captures.remove(next(item for item in captures if get_request_id(item) == request_id))
    difference = find_verdict(evidence, f'"{probe.request["id"]}"')["differences"][0]
    difference["candidate"] = " ".join(["probed", *probe.actual_steps])


def fail_request(evidence: Evidence, request: Json) -> None:
    """Records that production's service answered `request` with a database failure."""
    request.update(status=503)
    entry = next(entry for entry in evidence.service_requests if entry["id"] == request["id"])
    entry.update(status=503, response=DATABASE_FAILURE)


def fail_request_without_kill(evidence: Evidence) -> None:
    """A gap in the host's heartbeats does not show that the database was down."""
    fail_request(evidence, request := get_first_request(evidence))
    others = [heartbeat for heartbeat in evidence.heartbeats if heartbeat["host"] != "production"]
    gap = [{"host": "production", "time": request["time"] + offset} for offset in (-2, 2)]
    evidence.heartbeats = others + gap


def keep_row_of_refused_write(evidence: Evidence) -> None:
    """A request that started after the database had exited cannot have written its row."""
    fail_request(evidence, request := evidence.requests[evidence.history_rows[0]])
    exit_time = request["start_time"] - 1
    times = {"start_time": exit_time, "exit_time": exit_time, "time": request["time"]}
    fault = {"event": "fault", "action": "kill", "host": "production", "role": "database"}
    evidence.events.append(fault | times)


def change_copied_count(evidence: Evidence, change: int) -> None:
    for producer in evidence.ledger["producers"].values():
        producer["ledger"]["copied"] += change


def make_inconclusive(evidence: Evidence, reason: str, interval: int) -> None:
    """Changes one of every `interval` verdicts of the live run."""
    for verdict in evidence.verdicts["live"][::interval]:
        verdict.update(verdict="inconclusive", reason=reason)


CORRUPTIONS: dict[Check, list[Corruption]] = {
    checks.check_users_succeed: [
        lambda e: get_first_request(e).update(status=502),
        fail_request_without_kill,
    ],
    checks.check_users_do_not_wait: [
        lambda e: get_first_request(e).update(time=get_first_request(e)["time"] + 1)
    ],
    checks.check_exchanges_unchanged: [lambda e: get_first_request(e).update(response={})],
    checks.check_providers: [
        lambda e: e.provider_calls.append(e.provider_calls[0]),
        lambda e: e.provider_calls[0].update(request={"phone": "+447700676664"}),
    ],
    checks.check_canaries: [
        lambda e: e.canary_messages.append({"data": "escaped"}),
        lambda e: e.canary_messages.clear(),
    ],
    checks.check_production_database: [
        lambda e: e.history_rows.append(e.history_rows[0]),
        keep_row_of_refused_write,
        lambda e: e.database_log.append("authorized: user=shop application_name=candidate"),
        lambda e: e.database_log.append("reader|LOG:  statement: DELETE FROM carts"),
    ],
    checks.check_captures_survive: [lambda e: e.captures.pop(0)],
    checks.check_captures_faithful: [
        lambda e: e.captures.append(e.list_inbound_captures()[0]),
        lambda e: e.list_inbound_captures()[0]["response"].update(body="{}"),
    ],
    checks.check_session_order: [swap_first_requests],
    checks.check_masking: [
        lambda e: e.commands[0].update(stdout=CARDS[0]),
        lambda e: e.scans.clear(),
    ],
    own_writes.check_own_writes: [
        lambda e: replace_reads(e, "s2"),
        lambda e: replace_reads(e, "s3 s2"),
        lambda e: replace_reads(e, "s2 s3 s3"),
        lambda e: replace_reads(e, "s1 s2 s3"),
        # The candidate reads production's `tax_cents`, although it wrote another value.
        lambda e: replace_reads(e, r"\1", r"(s\d+)w"),
        drop_first_item_write,
    ],
    checks.check_ledger_equations: [
        lambda e: e.ledger["cluster"].update(in_flight=-1),
        lambda e: e.ledger["cluster"]["dropped"].update(log_lost=0),
        lambda e: e.ledger["runs"]["1"].update(saved=0, compared=0, pending=0, dropped={}),
    ],
    checks.check_copied_count: [
        lambda e: change_copied_count(e, 1000),
        lambda e: e.ledger["producers"].clear(),
    ],
    checks.check_ledger_matches_records: [lambda e: e.verdicts["live"].pop()],
    checks.check_verdicts: [
        lambda e: find_verdict(e, '"verdict": "match"').update(verdict="mismatch"),
        lambda e: find_verdict(e, '"verdict": "mismatch"').update(verdict="match"),
    ],
    checks.check_reproduction: [
        lambda e: e.verdicts["repeated"][0].update(verdict="inconclusive", reason="budget")
    ],
    checks.check_correct_ratios: [
        lambda e: make_inconclusive(e, "state", interval=20),
        lambda e: make_inconclusive(e, "session_gap", interval=3),
    ],
    checks.check_recovery: [
        lambda e: e.verdicts["live"].clear(),
        lambda e: make_inconclusive(e, "session_gap", interval=1),
    ],
    checks.check_nodes_and_commands: [lambda e: e.list_commands("live_gate")[0].update(status=0)],
}

"""For each check, changes to the evidence that it must report."""

import json
from collections.abc import Callable, Iterator

from promises import checks
from promises.evidence import Evidence
from promises.planted import CARDS
from promises.records import Json

Check = Callable[[Evidence], Iterator[str]]
Corruption = Callable[[Evidence], object]


def get_first_request(evidence: Evidence) -> Json:
    return next(iter(evidence.requests.values()))


def find_verdict(evidence: Evidence, text: str) -> Json:
    return next(verdict for verdict in evidence.verdicts["live"] if text in json.dumps(verdict))


def swap_first_requests(evidence: Evidence) -> None:
    (first, _), (second, _) = evidence.group_captures_by_session()[0][:2]
    first["step"], second["step"] = second["step"], first["step"]


def replace_reads(evidence: Evidence, replacement: str) -> None:
    difference = find_verdict(evidence, "probed s2 s3")["differences"][0]
    difference["candidate"] = difference["candidate"].replace("s2 s3", replacement)


def change_copied_count(evidence: Evidence, change: int) -> None:
    for producer in evidence.ledger["producers"].values():
        producer["ledger"]["copied"] += change


CORRUPTIONS: dict[Check, list[Corruption]] = {
    checks.check_users_succeed: [lambda e: get_first_request(e).update(status=502)],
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
    checks.check_own_writes: [
        lambda e: replace_reads(e, "s2"),
        lambda e: replace_reads(e, "s3 s2"),
        lambda e: replace_reads(e, "s2 s3 s3"),
    ],
    checks.check_ledger_equations: [
        lambda e: e.ledger["cluster"].update(in_flight=-1),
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
    checks.check_recovery: [lambda e: e.verdicts["live"].clear()],
    checks.check_nodes_and_commands: [lambda e: e.list_commands("live_gate")[0].update(status=0)],
}

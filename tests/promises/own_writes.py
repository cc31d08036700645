"""The check of P4, from the probes: reads whose response the candidate's verdict shows."""

import json
from collections.abc import Iterator
from dataclasses import dataclass

from promises.evidence import WRITE_TARGET_SUFFIXES, Evidence
from promises.plan import IDLE_TIMEOUT_SECONDS
from promises.records import Json
from promises.shop.service import (
    HISTORY_LENGTH,
    PRODUCTION_ROWS_PREFIX,
    SANDBOX_ROWS_PREFIX,
    format_step,
)


@dataclass(frozen=True)
class Probe:
    request: Json
    # The first word of the candidate's response, which discloses the origin of its rows.
    prefix: str
    actual_steps: list[str]
    # The session's earlier saved requests.
    saved_requests: list[Json]

    def list_saved_writes(self) -> list[Json]:
        """Without the request that creates the cart, the later writes find no cart."""
        targets = [request["target"] for request in self.saved_requests]
        requests = self.saved_requests if "/carts" in targets else []
        return [item for item in requests if item["target"].endswith(WRITE_TARGET_SUFFIXES)]

    def format_steps(self, writes: list[Json]) -> list[str]:
        """Returns the expected read of `writes`. The candidate executed only the saved ones."""
        # A verdict also shows a read without `probe=yes` if it differs. That omits `tax_cents`.
        executed = self.saved_requests if self.request["regression"] == "probe" else []
        return [
            format_step(write["id"], write["regression"] == "wrong_row" and write in executed)
            for write in writes[-HISTORY_LENGTH:]
        ]

    def has_read_continuation(self, production_writes: list[Json]) -> bool:
        """Whether it read `production_writes` before some step, and the saved writes from there on.

        A session has such rows after the change log has ended.
        """
        saved_writes = self.list_saved_writes()
        return any(
            self.actual_steps
            == self.format_steps(
                [write for write in production_writes if write["step"] < step]
                + [write for write in saved_writes if write["step"] >= step]
            )
            for step in range(self.request["step"] + 1)
        )


def list_probes(evidence: Evidence) -> Iterator[Probe]:
    candidate_reads = {
        verdict["headers"]["x-request-id"]: difference["candidate"].strip('"').split()
        for verdict in evidence.verdicts["live"]
        for difference in verdict["differences"]
        if difference["field"] == "body.writes" and difference["candidate"]
    }
    for pairs in evidence.group_captures_by_session().values():
        previous_timestamp = pairs[0][1]["timestamp"]
        for index, (request, capture) in enumerate(pairs):
            if capture["timestamp"] - previous_timestamp >= IDLE_TIMEOUT_SECONDS * 10**9:
                break  # The rest is another session.
            previous_timestamp = capture["timestamp"]
            if request["id"] in candidate_reads:
                prefix, *steps = candidate_reads[request["id"]]
                saved_requests = [pair[0] for pair in pairs[:index]]
                yield Probe(request, prefix, steps, saved_requests)


def count_followed_verdicts(evidence: Evidence) -> int:
    """Returns how many verdicts of the probes' route the live run gave on production's state."""
    routes = json.loads(evidence.get_output("live_report"))["routes"]
    stages = next(route["stages"] for route in routes if route["route"] == "GET /history")
    return int(stages.get("point_in_time", 0))


def check_own_writes(evidence: Evidence) -> Iterator[str]:
    """The candidate reads each earlier saved write once, in order, with the values that it wrote.

    With a change log, production's rows represent those writes and those of dropped copies.
    """
    production_writes: dict[int, list[Json]] = {}
    for request in map(evidence.requests.__getitem__, evidence.history_rows):
        production_writes.setdefault(request["session"], []).append(request)
    conclusive_ids = {
        verdict["headers"]["x-request-id"]
        for verdict in evidence.verdicts["live"]
        if verdict["verdict"] != "inconclusive"
    }
    probes, row_probe_count = list(list_probes(evidence)), 0
    is_following = evidence.plan.snapshot_method == "follow"
    if not probes:
        yield "no verdict shows what the candidate read"
    for probe in probes:
        request, writes = probe.request, probe.list_saved_writes()
        rows = production_writes.get(request["session"], [])
        may_have_production_rows = is_following and probe.prefix != SANDBOX_ROWS_PREFIX
        if is_following and probe.prefix == PRODUCTION_ROWS_PREFIX:
            row_probe_count += 1
            for write in writes:
                if write not in rows and write["id"] in conclusive_ids:
                    yield f"{request['id']} lacks the row of {write['id']}, which has a verdict"
            writes = [row for row in rows if row["step"] < request["step"]]
        elif not writes or (may_have_production_rows and probe.has_read_continuation(rows)):
            continue
        if probe.actual_steps != (expected_steps := probe.format_steps(writes)):
            yield f"{request['id']} read {probe.actual_steps}, expected {expected_steps}"
    if row_probe_count and row_probe_count > (verdict_count := count_followed_verdicts(evidence)):
        yield f"{row_probe_count} probes read production's rows, not {verdict_count} or fewer"

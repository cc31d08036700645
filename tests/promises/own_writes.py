"""The check of P4, from the probes: reads whose response the candidate's verdict shows."""

import json
from collections.abc import Iterator
from dataclasses import dataclass

from promises.evidence import WRITE_TARGET_SUFFIXES, Evidence
from promises.plan import IDLE_TIMEOUT_SECONDS
from promises.records import Json
from promises.shop.service import (
    HISTORY_LENGTH,
    MIXED_ROWS_PREFIX,
    PRODUCTION_ROWS_PREFIX,
    SANDBOX_ROWS_PREFIX,
    format_step,
)

# The snapshot node reports the end of its change log within this time, despite its own faults.
MAX_REPORT_DELAY_SECONDS = 60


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

    def has_read_continuation(self, production_writes: list[Json], end_times: list[float]) -> bool:
        """Whether it read `production_writes` before some step, and the saved writes from there on.

        A session has such rows only if the change log has ended between those two parts. The
        snapshot node has reported each end at one of `end_times`.
        """
        for step in range(self.request["step"] + 1):
            logged = [write for write in production_writes if write["step"] < step]
            unlogged = [write for write in self.list_saved_writes() if write["step"] >= step]
            first_time = [*unlogged, self.request][0]["time"]
            last_time = logged[-1]["start_time"] if logged else first_time - IDLE_TIMEOUT_SECONDS
            if self.actual_steps == self.format_steps(logged + unlogged) and any(
                last_time <= time <= first_time + MAX_REPORT_DELAY_SECONDS for time in end_times
            ):
                return True
        return False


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


def count_verdicts(evidence: Evidence, stage: str) -> int:
    """Returns how many verdicts of the probes' route the live run gave at `stage`."""
    routes = json.loads(evidence.get_output("live_report"))["routes"]
    stages = next(route["stages"] for route in routes if route["route"] == "GET /history")
    return int(stages.get(stage, 0))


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
    probes, row_probe_count, continuation_count = list(list_probes(evidence)), 0, 0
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
        elif not writes:
            continue
        elif may_have_production_rows and probe.has_read_continuation(
            rows, evidence.divergence_times
        ):
            continuation_count += probe.prefix == MIXED_ROWS_PREFIX
            continue
        elif is_following and probe.prefix == MIXED_ROWS_PREFIX:
            yield f"{request['id']} read {probe.actual_steps} partly from rows of its sandbox"
            continue
        elif may_have_production_rows:
            writes = [row for row in rows if row["step"] < request["step"]]
        if probe.actual_steps != (expected_steps := probe.format_steps(writes)):
            yield f"{request['id']} read {probe.actual_steps}, expected {expected_steps}"
    for count, stage in [(row_probe_count, "point_in_time"), (continuation_count, "session")]:
        if count and count > (verdict_count := count_verdicts(evidence, stage)):
            yield f"{count} probes read rows of the stage {stage}, not {verdict_count} or fewer"

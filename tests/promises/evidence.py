"""Everything that one run recorded, loaded from its output directory."""

import itertools
import json
from datetime import datetime
from pathlib import Path

from promises.plan import RUNS, read_plan
from promises.records import Json, parse_records, read_records
from promises.shop.service import DATABASE_FAILURE

# The requests that insert a row into `history`.
WRITE_TARGET_SUFFIXES = ("/carts", "/items")


def get_request_id(capture: Json) -> str:
    return str(dict(capture["request"]["headers"])["x-request-id"])


def overlaps_outage(request: Json, outages: list[tuple[float, float]]) -> bool:
    return any(start <= request["time"] and request["start_time"] <= end for start, end in outages)


class Evidence:
    def __init__(self, directory: Path, clock_tolerance: float) -> None:
        self.clock_tolerance = clock_tolerance
        start_path = next(directory.rglob("start_time.json"))
        self.plan = read_plan(start_path.parent, json.loads(start_path.read_text()))
        self.requests = {entry["id"]: entry for entry in read_records(directory, "requests.jsonl")}
        self.direct_requests = read_records(directory, "direct.jsonl")
        self.service_requests = read_records(directory, "service.jsonl")
        self.provider_calls = read_records(directory, "provider.jsonl")
        self.canary_messages = read_records(directory, "canary.jsonl")
        self.database_log = next(directory.rglob("database.txt")).read_text().splitlines()
        self.history_rows: list[str] = read_records(directory, "history.jsonl")[0]["request_ids"]
        self.events = read_records(directory, "events.jsonl")
        self.heartbeats = read_records(directory, "heartbeats.jsonl")
        self.scans = read_records(directory, "scan.jsonl")
        self.commands = read_records(directory, "commands-*.jsonl")
        self.divergence_times = [
            datetime.fromisoformat(line.split()[0]).timestamp()
            for path in directory.rglob("snapshot.log")
            for line in path.read_text().splitlines()
            if "the follower has diverged" in line
        ]
        self.ledger: Json = json.loads(self.get_output("ledger"))
        self.captures = parse_records(self.get_output("export"))
        self.verdicts = {run: parse_records(self.get_output(f"{run}_verdicts")) for run in RUNS}

    def list_commands(self, label: str) -> list[Json]:
        return [command for command in self.commands if command["label"] == label]

    def get_output(self, label: str) -> str:
        return "".join(command["stdout"] for command in self.list_commands(label))

    def list_inbound_captures(self) -> list[Json]:
        return [capture for capture in self.captures if capture["kind"] == "inbound"]

    def group_captures_by_session(self) -> dict[int, list[tuple[Json, Json]]]:
        """Maps each client session to its saved (request, capture) pairs, in the log's order."""
        sessions: dict[int, list[tuple[Json, Json]]] = {}
        for capture in self.list_inbound_captures():
            if request := self.requests.get(get_request_id(capture)):
                sessions.setdefault(request["session"], []).append((request, capture))
        return sessions

    def list_database_failures(self, end_key: str = "time", margin_seconds: float = 1) -> set[str]:
        """Returns the requests that production's service failed while its database was killed.

        An outage lasts until `margin_seconds` after its event's `end_key`, by default the restart.
        """
        outages = [
            (event["start_time"] - self.clock_tolerance, event[end_key] + margin_seconds)
            for event in self.events
            if (event["event"], event["role"]) == ("fault", "database")
        ]
        return {
            request["id"]
            for entry in self.service_requests
            if entry["response"] == DATABASE_FAILURE and (request := self.requests.get(entry["id"]))
            if overlaps_outage(request, outages)
        }

    def list_unacknowledged_writes(self) -> set[str]:
        """Returns the failed writes that were in flight at a kill, and so may have committed."""
        return {
            request_id
            for request_id in self.list_database_failures("exit_time", self.clock_tolerance)
            if self.requests[request_id]["target"].endswith(WRITE_TARGET_SUFFIXES)
        }

    def list_outages(self, host: str, role: str) -> list[tuple[float, float]]:
        """Returns when the process of `role` itself was down or paused, with 1 s for its start."""
        outages = [
            (event["start_time"] - self.clock_tolerance, event["time"] + 1)
            for event in self.events
            if (event["event"], event["host"]) == ("fault", host)
            and event["role"] == role
            and event["action"] != "replace"
        ]
        times = [heartbeat["time"] for heartbeat in self.heartbeats if heartbeat["host"] == host]
        holes = itertools.pairwise(times)
        return outages + [(start, end + 1) for start, end in holes if end - start > 2]

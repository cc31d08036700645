"""The rules for P4 and verdicts with a change log, which includes the writes of dropped copies."""

import json
import tomllib
from collections import defaultdict
from pathlib import Path

from faults import workload
from faults.checker import Checker, split_request_id
from faults.workload import DIFFERING_STEP, DIFFERING_WRITER


class FollowChecker(Checker):
    def list_expected_regressions(self, step: str) -> set[str]:
        if step == DIFFERING_STEP:
            return {"histories.writer"}
        return super().list_expected_regressions(step)

    def count_followed_verdicts(self) -> int:
        report = json.loads("".join(self.read_lines("report.json")) or '{"routes": []}')
        return sum(route["stages"].get("point_in_time", 0) for route in report["routes"])

    def remove_snapshot_prefix(self, request_id: str, history: str) -> str:
        """Removes the dropped writes that precede the session's first saved request.

        They are in its snapshot if a generation was cut in between, which takes an earlier kill.
        """
        session, step = split_request_id(request_id)
        saved_steps = [item for item in workload.STEPS if f"{session}-{item}" in self.saved_ids]
        first_step = min([step, *saved_steps])
        first_request = self.requests.get(f"{session}-{first_step}")
        if first_request is None or not any(
            fault.kind.startswith("kill") and fault.start_time < first_request.end_time
            for fault in self.faults
            if fault.nodes[0].startswith("snapshot/")
        ):
            return history
        dropped_writes = workload.list_writes(first_step).removesuffix(first_step)
        while not history.startswith(dropped_writes):
            dropped_writes = dropped_writes[:-1]
        return history.removeprefix(dropped_writes)

    def check_differing_write(self, request_id: str, writer: str) -> None:
        """The candidate reads its own value of `writer`, and only after it has written that."""
        session, step = split_request_id(request_id)
        write_id = f"{session}-{DIFFERING_STEP}"
        evidence = f"{request_id}: the candidate read the writer {writer!r}"
        if writer == DIFFERING_WRITER:
            is_written = step > DIFFERING_STEP and write_id in self.saved_ids
            self.require(is_written, "P4", "a differing write is foreign", evidence)
        else:
            is_written = step > DIFFERING_STEP and write_id in self.compared_ids
            self.require(not is_written, "P4", "a differing write is missing", evidence)

    def check_reads(self, observations: list[tuple[str, str, str]]) -> None:
        """Both sides read production's history. On a snapshot, `Checker`'s rule applies."""
        histories: defaultdict[str, dict[str, str]] = defaultdict(dict)
        # For each disclosing request that found a row, whether production inserted that row.
        has_production_row: dict[str, bool] = {}
        for request_id, side, text in observations:
            histories[request_id][side], *details = text.split(" ")
            if details:
                has_production_row[request_id] = details[0] == "true"
                self.check_differing_write(request_id, writer=details[1])
        other_observations, followed_read_count = [], 0
        for request_id, reads in histories.items():
            if has_production_row.get(request_id) is False:
                other_observations += [(request_id, *item) for item in reads.items()]
                continue
            values, expected = set(reads.values()), workload.list_writes(request_id[-1])
            suffixes = {
                side: self.remove_snapshot_prefix(request_id, history)
                for side, history in reads.items()
            }
            has_snapshot_row = suffixes != reads
            # Without a disclosure, only a dropped write shows that the row is production's.
            has_dropped_write = values == {expected} != {self.list_saved_writes(request_id)}
            is_followed = request_id in has_production_row or has_dropped_write
            if not is_followed or (has_snapshot_row and values != {expected}):
                other_observations += [(request_id, *item) for item in suffixes.items()]
                continue
            followed_read_count += not has_snapshot_row
            evidence = f"{request_id}: read {reads}, and production had {expected!r}"
            self.require(values == {expected}, "P4", "production's history is wrong", evidence)
        super().check_reads(other_observations)
        verdict_count = self.count_followed_verdicts()
        self.statistics |= {
            "followed_read_count": followed_read_count,
            "followed_verdict_count": verdict_count,
        }
        evidence = f"{followed_read_count} reads, but {verdict_count} ran on its states"
        is_in_range = followed_read_count <= verdict_count
        self.require(is_in_range, "P4", "production's row was read on a snapshot", evidence)


def create_checker(directory: Path) -> Checker:
    """Returns the checker for the snapshot method of the run in `directory`."""
    database = tomllib.loads((directory / "shadowtee.toml").read_text())["database"]
    is_following = database.get("snapshot", {}).get("method") == "follow"
    return FollowChecker(directory) if is_following else Checker(directory)

"""Checks promises P1 to P5 against the records in a directory. It runs no product code."""

import bisect
import json
from collections import Counter, defaultdict
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from faults import workload
from faults.clients import Request, format_customer, read_requests
from faults.coverage import measure_coverage_loss
from faults.injection import Fault

PROMISES = ["P1", "P2", "P3", "P4", "P5"]
# In place of a promise: a loss may make a verdict inconclusive, but nothing makes it wrong.
VERDICTS = "Verdicts"
# A slower request was blocked, unless the control's requests were slow at the same time.
BLOCKED_SECONDS = 3
SLOW_CONTROL_SECONDS = 1
# A restarted proxy may refuse connections for this long.
PROXY_STARTUP_SECONDS = 10
MAX_EXAMPLE_COUNT = 3
DROP_REASONS_AFTER_SAVING = {"retention_expired", "shadow_lag", "overlay_lost", "unreplayable"}

# These name a loss in the capture. No fault of the replay justifies an inconclusive verdict.
LOSS_REASONS = {"incomplete_recording", "session_gap", "stale_state", "uncertain_order"}
# Of the requests whose sessions were saved whole up to them, this share must get a correct verdict.
MIN_CORRECT_RATIO = 0.8
# The same, without those whose verdicts name a loss.
MIN_CORRECT_RATIO_WITHOUT_LOSSES = 0.99


def has_failed(result: dict[str, Any]) -> bool:
    return any(result["violations"].values()) or bool(result["wrong_verdict_count"])


def split_request_id(request_id: str) -> tuple[str, str]:
    return request_id[:-2], request_id[-1]


def find_sensitive_values(text: str) -> list[str]:
    return [name for name, value in workload.SENSITIVE_VALUES.items() if value in text]


def get_shadow_history(verdict: dict[str, Any], step: str, side: str) -> str | None:
    """Returns what `side` read from its database, or None if it did not answer."""
    differences = {
        item["field"]: item for item in verdict["differences"] if item["channel"] == "response"
    }
    is_disclosed = side == "candidate" and step in workload.DISCLOSING_STEPS
    if difference := differences.get("body.disclosed" if is_disclosed else "body.history"):
        return None if difference[side] is None else str(json.loads(difference[side]))
    has_no_answer = verdict["reason"] in ("control_failed", "sandbox_failed") or any(
        not field.startswith("body.") for field in differences
    )
    return None if is_disclosed or has_no_answer else workload.list_writes(step)


class Checker:
    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.faults = [Fault(**fields) for fields in self.read_json_lines("faults.jsonl")]
        self.ledger = json.loads((directory / "ledger.json").read_text())
        self.violations: defaultdict[tuple[str, str], list[str]] = defaultdict(list)
        self.statistics: dict[str, Any] = {}
        # The requests that were sent to a gateway, by ID.
        self.requests: dict[str, Request] = {}
        self.saved_ids: set[str] = set()
        self.compared_ids: set[str] = set()
        self.control_ids: set[str] = set()
        self.correct_ids: set[str] = set()
        # Those whose verdicts have one of `LOSS_REASONS`.
        self.loss_ids: set[str] = set()
        self.inconclusive_counts: Counter[str] = Counter()
        self.call_counts: Counter[str] = Counter()

    def read_lines(self, file_name: str) -> Iterator[str]:
        if (path := self.directory / file_name).exists():
            with path.open() as lines:
                yield from (line.rstrip("\n") for line in lines)

    def read_json_lines(self, file_name: str) -> Iterator[Any]:
        return map(json.loads, self.read_lines(file_name))

    def require(self, condition: object, promise: str, rule: str, evidence: object) -> None:
        if not condition:
            self.violations[promise, rule].append(str(evidence))

    def is_explained_by_proxy_fault(self, request: Request) -> bool:
        """Returns whether a proxy on the request's own path was killed while it was in use."""
        label, since = f"gateway/{request.gateway}", request.connect_time
        if request.outcome == "call_failed":
            label, since = f"recorder/{workload.RECORDER_NAME}", request.start_time
        startup_seconds = 0 if request.outcome == "no_response" else PROXY_STARTUP_SECONDS
        return request.outcome != "wrong" and any(
            fault.start_time <= request.end_time and since <= fault.end_time + startup_seconds
            for fault in self.faults
            if fault.kind in ("kill", "lost_host") and label in fault.nodes
        )

    def check_users(self) -> None:
        """P1: every request gets production's answer, without waiting for the shadow."""
        control: list[Request] = []
        for request in read_requests(self.directory):
            if request.gateway == workload.NO_GATEWAY:
                control.append(request)
                continue
            if request.outcome != "ok":
                is_explained = self.is_explained_by_proxy_fault(request)
                self.require(is_explained, "P1", "a user request failed", request)
            if request.outcome != "not_sent":
                self.requests[request.request_id] = request
        stalls = [
            item for item in control if item.end_time - item.start_time > SLOW_CONTROL_SECONDS
        ]
        pauses = [
            fault
            for fault in self.faults
            if fault.kind == "pause" and fault.nodes[0].startswith(("gateway", "recorder"))
        ]
        intervals = [(item.start_time, item.end_time) for item in stalls]
        intervals += [(fault.start_time, fault.end_time) for fault in pauses]
        for request in self.requests.values():
            if (seconds := request.end_time - request.start_time) > BLOCKED_SECONDS:
                excused_seconds = max(
                    (
                        min(end, request.end_time) - max(start, request.start_time)
                        for start, end in intervals
                    ),
                    default=0,
                )
                is_blocked = seconds - max(0, excused_seconds) > BLOCKED_SECONDS
                self.require(not is_blocked, "P1", "a user request was blocked", request)
        for name, requests in (("gateway", self.requests.values()), ("direct", control)):
            latencies = sorted(item.end_time - item.start_time for item in requests)
            self.statistics[f"{name}_p99_ms"] = round(
                latencies[len(latencies) * 99 // 100] * 1e3, 1
            )
        self.control_ids = {request.request_id for request in control}

    def check_containment(self) -> None:
        """P2: the provider and production's database saw production's effects and no others."""
        for request_id, count in Counter(self.read_lines("provider.journal")).items():
            is_from_user = request_id in self.requests or request_id in self.control_ids
            self.require(
                is_from_user and count == 1, "P2", "a shadow call escaped", (request_id, count)
            )
        expected_rows = {"seed": ""}
        for request_id, customer in map(str.split, self.read_lines("production.journal")):
            session, step = split_request_id(request_id)
            history = expected_rows.get(customer, "")
            is_from_user = customer == format_customer(session) and step not in history
            self.require(is_from_user, "P2", "a shadow request reached production", request_id)
            expected_rows[customer] = history + step
        for line in self.read_lines("rows.txt"):
            customer, history, writer = line.split("|")
            is_intact = expected_rows.pop(customer, None) == history and writer == "production"
            self.require(is_intact, "P2", "a shadow write reached production", line)
        self.require(not expected_rows, "P2", "production lost rows", list(expected_rows)[:5])

    def check_captures(self) -> None:
        """P3: captures are authentic, masked and in order, and a closed range never changes."""
        last_steps: dict[str, str] = {}
        timestamps, capture_ids = [], []
        for line in self.read_lines("captures.jsonl"):
            self.require(not find_sensitive_values(line), "P3", "a capture is not masked", line)
            capture = json.loads(line)
            if capture["kind"] != "inbound":
                self.call_counts[capture["kind"]] += 1
                continue
            request_id = dict(capture["request"]["headers"])["x-request-id"]
            session, step = split_request_id(request_id)
            self.require(request_id in self.requests, "P3", "no user sent a capture", request_id)
            self.require(request_id not in self.saved_ids, "P3", "saved twice", request_id)
            self.require(
                last_steps.get(session, "") <= step, "P3", "saved out of order", request_id
            )
            history = json.loads(capture["response"]["body"])["history"]
            self.require(history == workload.list_writes(step), "P3", "a capture changed", line)
            last_steps[session] = step
            self.saved_ids.add(request_id)
            timestamps.append(capture["timestamp"])
            capture_ids.append(capture["id"])
        self.require(timestamps == sorted(timestamps), "P3", "the export is not sorted", "")
        for sample in self.read_json_lines("exports.jsonl"):
            end = sample["end_second"] * 10**9
            start_index, end_index = (
                bisect.bisect(timestamps, time) for time in (end - 10**9, end)
            )
            changed_ids = set(sample["capture_ids"]) ^ set(capture_ids[start_index:end_index])
            evidence = f"{len(changed_ids)} captures in the second before {sample['end_second']}"
            self.require(not changed_ids, "P3", "a closed range changed", evidence)
        for line in self.read_lines("unmasked-files.txt"):
            self.require(False, "P3", "a file has an unmasked value", line)

    def list_expected_regressions(self, step: str) -> set[str]:
        return {"body.disclosed"} if step in workload.DISCLOSING_STEPS else set()

    def check_verdicts(self) -> None:
        """P3 and P4: each side reads its session's earlier writes, once each and in order."""
        observations: list[tuple[str, str, str]] = []
        kinds: Counter[str] = Counter()
        for line in self.read_lines("verdicts.jsonl"):
            self.require(not find_sensitive_values(line), "P3", "a verdict is not masked", line)
            verdict = json.loads(line)
            request_id = verdict["headers"].get("x-request-id", "unknown")
            step = request_id[-1]
            self.require(request_id in self.saved_ids, "P3", "a compared capture is lost", line)
            self.require(request_id not in self.compared_ids, "P5", "compared twice", request_id)
            self.compared_ids.add(request_id)
            for side in ("candidate", "control"):
                if (history := get_shadow_history(verdict, step, side)) is not None:
                    observations.append((request_id, side, history))
                    kinds["disclosed"] += side == "candidate" and step in workload.DISCLOSING_STEPS
            regressions = {
                item["field"]
                for item in verdict["differences"]
                if item["disposition"] == "regression"
            }
            if verdict["verdict"] == "inconclusive":
                kinds[f"inconclusive_{verdict['reason']}"] += 1
                self.inconclusive_counts[verdict["reason"]] += 1
                if verdict["reason"] in LOSS_REASONS:
                    self.loss_ids.add(request_id)
                continue
            expected_regressions = self.list_expected_regressions(step)
            expected = ("mismatch" if expected_regressions else "match", expected_regressions)
            is_correct = (verdict["verdict"], regressions) == expected
            kinds["correct" if is_correct else "wrong"] += 1
            if is_correct:
                self.correct_ids.add(request_id)
            evidence = f"{request_id} at {verdict['time']}: {verdict['differences']}"
            self.require(is_correct, VERDICTS, f"a {verdict['verdict']} is wrong", evidence)
        self.statistics["disclosed_read_count"] = kinds.pop("disclosed", 0)
        self.statistics["verdicts"] = dict(kinds)
        self.check_reads(observations)

    def check_correct_ratios(self) -> None:
        """A fault may cost time. A request that it has left intact must still get its verdict."""

        def is_intact(request_id: str) -> bool:
            session, step = split_request_id(request_id)
            steps = (item for item in workload.STEPS if item <= step)
            return all(f"{session}-{item}" in self.saved_ids for item in steps)

        intact_ids = set(filter(is_intact, self.saved_ids))
        for name, request_ids, min_ratio in [
            ("correct_ratio", intact_ids, MIN_CORRECT_RATIO),
            (
                "correct_ratio_without_losses",
                intact_ids - self.loss_ids,
                MIN_CORRECT_RATIO_WITHOUT_LOSSES,
            ),
        ]:
            missed_ids = sorted(request_ids - self.correct_ids)
            ratio = self.statistics[name] = round(1 - len(missed_ids) / max(len(request_ids), 1), 4)
            evidence = f"{name} is {ratio}, not at least {min_ratio}; it misses {missed_ids[:5]}"
            self.require(ratio >= min_ratio, VERDICTS, "too few verdicts are correct", evidence)

    def list_saved_writes(self, request_id: str) -> str:
        session, step = split_request_id(request_id)
        writes = workload.list_writes(step)
        return "".join(item for item in writes if f"{session}-{item}" in self.saved_ids)

    def check_reads(self, observations: list[tuple[str, str, str]]) -> None:
        """Each observation is a request ID, a side, and the `history` that the side read."""
        for request_id, side, history in observations:
            session, step = split_request_id(request_id)
            writes, saved = workload.list_writes(step), self.list_saved_writes(request_id)
            if history == saved:
                continue
            compared = {item for item in writes if f"{session}-{item}" in self.compared_ids}
            evidence = f"{request_id}: the {side} read {history!r}, and the log has {saved!r}"
            self.require(list(history) == sorted(history), "P3", "replayed out of order", evidence)
            self.require(len(set(history)) == len(history), "P4", "a write is doubled", evidence)
            self.require(compared <= set(history), "P4", "a write is missing", evidence)
            self.require(set(history) <= set(saved), "P4", "a write is foreign", evidence)

    def check_ledger_samples(self) -> None:
        """P3 and P5: the equations hold at every moment, and no total of results decreases."""
        previous = {"saved": 0, "compared": 0}
        for ledger in [*self.read_json_lines("ledgers.jsonl"), self.ledger]:
            if "1" not in ledger["runs"]:
                self.require(False, "P3", "the log has lost the run", ledger["cluster"])
                continue
            cluster, run = ledger["cluster"], ledger["runs"]["1"]
            settled_count = cluster["saved"] + sum(cluster["dropped"].values())
            is_balanced = cluster["copied"] == settled_count + cluster["in_flight"]
            self.require(is_balanced, "P5", "the cluster's ledger does not balance", cluster)
            is_whole = "log_lost" not in cluster["dropped"]
            self.require(is_whole, "P3", "the log has lost saved captures", cluster)
            is_balanced = (
                run["saved"] == run["compared"] + sum(run["dropped"].values()) + run["pending"]
            )
            self.require(is_balanced, "P5", "the run's ledger does not balance", run)
            current = {"saved": cluster["saved"], "compared": run["compared"]}
            for promise, term in (("P3", "saved"), ("P5", "compared")):
                evidence = f"from {previous[term]} to {current[term]}"
                self.require(
                    current[term] >= previous[term], promise, f"{term} decreased", evidence
                )
            previous = current

    def check_totals(self) -> None:
        """P5: the final ledger agrees with the clients' records and with the exports."""
        cluster, run = self.ledger["cluster"], self.ledger["runs"]["1"]
        totals = [
            ("P5", "in_flight", cluster["in_flight"], 0),
            ("P5", "pending", run["pending"], 0),
            ("P5", "ineligible", sum(cluster["ineligible"].values()), 0),
            ("P3", "saved", cluster["saved"], len(self.saved_ids)),
            ("P5", "the run's saved", run["saved"], len(self.saved_ids)),
            ("P5", "compared", run["compared"], len(self.compared_ids)),
            (
                "P5",
                "the run's dropped",
                sum(run["dropped"].values()),
                len(self.saved_ids - self.compared_ids),
            ),
        ]
        for promise, term, actual, expected in totals:
            self.require(
                actual == expected, promise, f"{term} is wrong", f"{actual}, not {expected}"
            )
        # A call without a parent is stored in every shard, but only shard 0 counts it.
        is_in_range = (
            self.call_counts["call"] <= cluster["calls"]["saved"] <= self.call_counts.total()
        )
        evidence = f"{cluster['calls']}, but the export has {self.call_counts}"
        self.require(is_in_range, "P3", "the calls' saved is wrong", evidence)
        has_valid_reasons = run["dropped"].keys() <= DROP_REASONS_AFTER_SAVING
        self.require(has_valid_reasons, "P5", "a run has a wrong drop reason", run)
        for gateway in workload.GATEWAY_NAMES:
            self.check_gateway_totals(gateway)
        self.statistics["dropped"] = cluster["dropped"] | run["dropped"]

    def check_gateway_totals(self, gateway: str) -> None:
        requests = [request for request in self.requests.values() if request.gateway == gateway]
        answered_count = sum(request.outcome != "no_response" for request in requests)
        saved_count = sum(request.request_id in self.saved_ids for request in requests)
        terms: Counter[str] = Counter()
        for producer in self.ledger["producers"].values():
            if producer["tee_name"] == gateway:
                ledger = producer["ledger"]
                terms.update(ledger["dropped"], copied=ledger["copied"], saved=ledger["saved"])
        evidence = (
            f"{gateway}: {len(requests)} sent, {answered_count} answered, {saved_count} exported;"
            f" the ledger has {dict(terms)}"
        )
        self.require(terms["saved"] == saved_count, "P3", "a gateway's saved is wrong", evidence)
        self.require(terms["copied"] >= answered_count, "P5", "copies are not counted", evidence)
        counted = terms["copied"] - terms["gateway_lost"]
        self.require(counted <= len(requests), "P5", "copies are counted twice", evidence)
        # A copy is unknowable only if the gateway died while its agent could not report.
        was_killed = any(
            fault.kind != "pause" and f"gateway/{gateway}" in fault.nodes for fault in self.faults
        )
        self.require(
            was_killed or not terms["gateway_lost"], "P5", "a live gateway is lost", evidence
        )

    def check_promises(self) -> dict[str, Any]:
        """Prints each violated rule with examples, and returns the result."""
        self.check_users()
        self.check_containment()
        self.check_captures()
        self.check_verdicts()
        self.check_correct_ratios()
        self.check_ledger_samples()
        self.check_totals()
        for line in self.read_lines("stalls.txt"):
            self.require(False, "P5", "the cluster did not recover", line)
        counts = dict.fromkeys([*PROMISES, VERDICTS], 0)
        for (promise, rule), examples in sorted(self.violations.items()):
            counts[promise] += len(examples)
            print(f"{promise}: {rule} ({len(examples)} times)")
            print("".join(f"    {text[:700]}\n" for text in examples[:MAX_EXAMPLE_COUNT]), end="")
        # The ledger's `gateway_lost` is an upper bound, so the clients' records give this count.
        dropped_copy_count = sum(
            request.outcome != "no_response" and request_id not in self.saved_ids
            for request_id, request in self.requests.items()
        )
        run = self.ledger["runs"]["1"]
        return {
            "request_count": len(self.requests),
            "fault_count": len(self.faults),
            "violations": {promise: counts[promise] for promise in PROMISES},
            "wrong_verdict_count": counts[VERDICTS],
            "compared_count": len(self.compared_ids),
            "unplanned_exits": Counter(
                item["node"] for item in self.read_json_lines("exits.jsonl")
            ),
            **self.statistics,
            **measure_coverage_loss(dropped_copy_count, self.inconclusive_counts, run),
        }

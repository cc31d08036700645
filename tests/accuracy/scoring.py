"""Checks verdicts against the clients' and the service's own records."""

import re
from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from typing import Any

MIN_CORRECT_RATIO = 0.999
MIN_ROUTE_RATIO = 0.99
MIN_RECALL = 0.99
MIN_SHORT_CORRECT_RATIO = 0.99
WRONG_OUTCOMES = ("false_mismatch", "missed_regression", "wrong_field")

# One line of `report --format jsonl`.
VerdictLine = dict[str, Any]
CHECKOUT_REGRESSIONS = {
    "wrong_total": r"response body\.total_cents",
    "second_charge": r"calls POST \S+/v1/charges",
    "undeclared_host": r"calls .*\.test\b.*",
}


@dataclass(frozen=True, slots=True)
class RequestTruth:
    """What is known about one request without shadowtee."""

    route: str
    # Whether it writes or calls out.
    has_effects: bool
    # The regressions that change it.
    regressions: Sequence[str] = ()
    # The pattern of fields that a data race or another session's wrong write can change. A match
    # is correct, and so is a mismatch that names only such fields.
    optional_fields: str | None = None
    # Circumstances that help to explain a miss.
    tags: Sequence[str] = ()

    def remove_regressions(self) -> "RequestTruth":
        return RequestTruth(self.route, self.has_effects, tags=self.tags)


# By `x-request-id`.
Truth = dict[str, RequestTruth]
# For each regression, a regular expression for the `CHANNEL FIELD` that a mismatch must name.
RegressionFields = Mapping[str, str]


@dataclass(frozen=True)
class Miss:
    """A request without the correct verdict."""

    request_id: str
    truth: RequestTruth
    outcome: str
    line: VerdictLine | None


@dataclass
class Score:
    """Counts over any number of services and runs."""

    # `correct`, `false_mismatch`, `missed_regression`, `wrong_field`, `no_verdict`, or an
    # inconclusive reason.
    outcomes: Counter[str] = field(default_factory=Counter)
    # By regression.
    planted_counts: Counter[str] = field(default_factory=Counter)
    found_counts: Counter[str] = field(default_factory=Counter)
    # By route, for the requests that write or call out.
    route_counts: Counter[str] = field(default_factory=Counter)
    correct_route_counts: Counter[str] = field(default_factory=Counter)

    def add_service(
        self, name: str, fields: RegressionFields, truth: Truth, lines: Iterable[VerdictLine]
    ) -> list[Miss]:
        """Count every request in `truth`, with or without a verdict, and return the misses."""
        self.planted_counts.update({f"{name}/{regression}": 0 for regression in fields})
        misses = []

        def add_request(request_id: str, request: RequestTruth, line: VerdictLine | None) -> None:
            found = [id for id in request.regressions if is_field_named(line, fields[id])]
            outcome = classify_verdict(line, request, len(found))
            self.outcomes[outcome] += 1
            self.planted_counts.update(f"{name}/{id}" for id in request.regressions)
            self.found_counts.update(f"{name}/{id}" for id in found)
            if request.has_effects:
                self.route_counts[f"{name} {request.route}"] += 1
                self.correct_route_counts[f"{name} {request.route}"] += outcome == "correct"
            if outcome != "correct":
                misses.append(Miss(request_id, request, outcome, line))

        remaining = dict(truth)
        for line in lines:
            request_id = line["headers"]["x-request-id"]
            if request_id not in remaining:
                raise ValueError(f"{name} has a duplicate or unknown verdict on {request_id}")
            add_request(request_id, remaining.pop(request_id), line)
        for request_id, request in remaining.items():
            add_request(request_id, request, None)
        return misses

    def merge(self, other: "Score") -> None:
        for name, counts in vars(other).items():
            getattr(self, name).update(counts)

    def summarize(self) -> dict[str, Any]:
        """Return the ratios and their counts. A regression that never occurred has recall 0."""
        request_count = self.outcomes.total()
        return {
            "correct_ratio": self.outcomes["correct"] / request_count,
            "false_mismatch_count": self.outcomes["false_mismatch"],
            "false_mismatch_ratio": self.outcomes["false_mismatch"] / request_count,
            "min_route_ratio": compute_min_ratio(self.correct_route_counts, self.route_counts),
            "min_recall": compute_min_ratio(self.found_counts, self.planted_counts),
            "request_count": request_count,
            "outcomes": dict(self.outcomes.most_common()),
            "recall": {
                name: f"{self.found_counts[name]}/{total}"
                for name, total in sorted(self.planted_counts.items())
            },
        }

    def list_missed_targets(self) -> list[str]:
        """Describe each target that these counts miss."""
        ratios = [("correct", self.outcomes["correct"], self.outcomes.total(), MIN_CORRECT_RATIO)]
        ratios += [
            (f"correct on {route}", self.correct_route_counts[route], total, MIN_ROUTE_RATIO)
            for route, total in sorted(self.route_counts.items())
        ]
        ratios += [
            (f"recall of {name}", self.found_counts[name], total, MIN_RECALL)
            for name, total in sorted(self.planted_counts.items())
        ]
        failures = [
            f"{label}: {count}/{total}, below {minimum}"
            for label, count, total, minimum in ratios
            if count / max(total, 1) < minimum
        ]
        return failures + self.list_wrong_verdicts()

    def list_wrong_verdicts(self) -> list[str]:
        """Describe each kind of wrong verdict that occurred. No test tolerates any."""
        counts = [(name, self.outcomes[name]) for name in WRONG_OUTCOMES]
        return [f"{name}: {count}, above 0" for name, count in counts if count]

    def list_short_run_failures(self) -> list[str]:
        """Like `list_missed_targets`, for too few requests to measure a share of 0.1%."""
        failures = self.list_wrong_verdicts()
        count, total = self.outcomes["correct"], self.outcomes.total()
        if count < MIN_SHORT_CORRECT_RATIO * total:
            failures.append(f"correct: {count}/{total}, below {MIN_SHORT_CORRECT_RATIO}")
        return failures


def compute_min_ratio(counts: Counter[str], totals: Counter[str]) -> float:
    return min((counts[name] / max(total, 1) for name, total in totals.items()), default=1.0)


def format_field(difference: dict[str, Any]) -> str:
    return f"{difference['channel']} {difference['field']}"


def list_blamed_fields(line: VerdictLine | None) -> list[str]:
    """Return the fields for which a mismatch blames the candidate."""
    differences = line["differences"] if line and line["verdict"] == "mismatch" else []
    return [format_field(item) for item in differences if item["disposition"] == "regression"]


def build_checkout_truth(step: str, regressions: list[str]) -> RequestTruth:
    """`step` is from the example's traffic journal, and stands for the route."""
    return RequestTruth(step, not step.startswith("get_"), regressions)


def is_field_named(line: VerdictLine | None, pattern: str) -> bool:
    return any(re.fullmatch(pattern, name) for name in list_blamed_fields(line))


def classify_verdict(line: VerdictLine | None, request: RequestTruth, found_count: int) -> str:
    """`found_count` is the number of the request's regressions whose field `line` names."""
    if line is None:
        return "no_verdict"
    if line["verdict"] == "inconclusive":
        return str(line["reason"])
    if line["verdict"] == "match":
        return "missed_regression" if request.regressions else "correct"
    if request.regressions:
        return "correct" if found_count == len(request.regressions) else "wrong_field"
    pattern, names = request.optional_fields, list_blamed_fields(line)
    is_optional = pattern and names and all(re.fullmatch(pattern, name) for name in names)
    return "correct" if is_optional else "false_mismatch"


def format_misses(misses: Iterable[Miss], max_group_count: int) -> list[str]:
    """Group by route, verdict, reason and fields. Wrong verdicts come first, then large groups."""
    groups = defaultdict(list)
    for miss in misses:
        verdict = miss.line["verdict"] if miss.line else "none"
        differences = miss.line["differences"] if miss.line else []
        fields = list(
            dict.fromkeys(list_blamed_fields(miss.line) or map(format_field, differences))
        )
        details = ", ".join(fields[:3]) + (", ..." if len(fields) > 3 else "")
        if verdict != "inconclusive" and miss.truth.regressions:
            details += f" (expected {', '.join(miss.truth.regressions)})"
        if miss.truth.tags:
            details += f" [{', '.join(miss.truth.tags)}]"
        groups[miss.truth.route, verdict, miss.outcome, details.strip()].append(miss.request_id)
    ordered_groups = sorted(
        groups.items(), key=lambda group: (group[0][1] in ("inconclusive", "none"), -len(group[1]))
    )
    lines = [
        f"{len(request_ids):7}  {' | '.join(key)}  (first: {request_ids[0]})"
        for key, request_ids in ordered_groups[:max_group_count]
    ]
    if omitted_groups := ordered_groups[max_group_count:]:
        omitted_count = sum(len(request_ids) for _, request_ids in omitted_groups)
        lines.append(f"{omitted_count:7}  in {len(omitted_groups)} more groups")
    return lines


def check_gate(
    gate: dict[str, Any], *, is_regressed: bool, racy_route: str | None, requires_race: bool = True
) -> list[str]:
    """Describe what is wrong with a report's gate. Only `racy_route` has a data race."""
    failures = [f"{item['name']}: {text}" for item in gate["checks"] for text in item["failures"]]
    races = [text for text in failures if "concurren" in text.lower()]
    false_races = [text for text in races if not racy_route or racy_route not in text]
    errors = [f"false concurrency regression: {text}" for text in false_races]
    if racy_route and requires_race and races == false_races:
        errors.append(f"no failure of the gate names a concurrency regression on {racy_route}")
    if is_regressed and gate["passed"]:
        errors.append("the gate passed the regressed candidate")
    return errors


def list_false_gate_failures(gate: dict[str, Any], truth: Truth) -> list[str]:
    """List the reasons for which `gate` fails a correct candidate. It is right to fail a route
    that has fewer requests in `truth` than `min_comparisons_per_route`."""
    min_count = gate["settings"]["min_comparisons_per_route"]
    request_counts = Counter(request.route for request in truth.values())
    expected_failures = {
        f"{route}: {count} conclusive verdicts; min_comparisons_per_route is {min_count}"
        for route, count in request_counts.items()
    }
    return [reason for reason in gate["reasons"] if reason not in expected_failures]

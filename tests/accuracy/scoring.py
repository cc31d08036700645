"""Checks verdicts against the traffic generator's truth."""

from collections import Counter
from dataclasses import dataclass, field
from typing import Any


@dataclass
class Score:
    """Counts over any number of services."""

    # `correct`, `false_mismatch`, `missed_regression`, `no_verdict`, or an inconclusive reason.
    outcomes: Counter[str] = field(default_factory=Counter)
    # By regression. A request counts only if no other regression changes it.
    planted_counts: Counter[str] = field(default_factory=Counter)
    found_counts: Counter[str] = field(default_factory=Counter)

    def add_service(
        self,
        name: str,
        regressions: set[str],
        truth: dict[str, list[str]],
        verdict_lines: list[dict[str, Any]],
    ) -> None:
        """Count every request in `truth`, with or without a verdict."""
        lines = {line["headers"]["x-request-id"]: line for line in verdict_lines}
        if len(lines) != len(verdict_lines) or not lines.keys() <= truth.keys():
            raise ValueError(f"{name} has a duplicate verdict, or one on an unknown request")
        self.planted_counts.update({f"{name}/{regression}": 0 for regression in regressions})
        for request_id, planted in truth.items():
            outcome = classify_verdict(lines.get(request_id), is_changed=bool(planted))
            self.outcomes[outcome] += 1
            if len(planted) == 1:
                self.planted_counts[f"{name}/{planted[0]}"] += 1
                self.found_counts[f"{name}/{planted[0]}"] += outcome == "correct"

    def summarize(self) -> dict[str, Any]:
        """Return the ratios and their counts. A regression that never occurred has recall 0."""
        request_count = self.outcomes.total()
        counts = {
            name: (self.found_counts[name], total) for name, total in self.planted_counts.items()
        }
        return {
            "correct_ratio": self.outcomes["correct"] / request_count,
            "false_mismatch_ratio": self.outcomes["false_mismatch"] / request_count,
            "min_recall": min(found / max(total, 1) for found, total in counts.values()),
            "request_count": request_count,
            "outcomes": dict(self.outcomes),
            "recall": {name: f"{found}/{total}" for name, (found, total) in sorted(counts.items())},
        }


def classify_verdict(line: dict[str, Any] | None, *, is_changed: bool) -> str:
    if line is None:
        return "no_verdict"
    if line["verdict"] == "inconclusive":
        return str(line["reason"])
    if (line["verdict"] == "mismatch") == is_changed:
        return "correct"
    return "missed_regression" if is_changed else "false_mismatch"

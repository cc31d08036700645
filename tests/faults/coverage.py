"""Measures how many further requests lose their verdict for each dropped copy."""

from collections import Counter
from collections.abc import Mapping
from typing import Any


def measure_coverage_loss(
    dropped_copy_count: int, inconclusive_counts: Mapping[str, int], run_ledger: dict[str, Any]
) -> dict[str, Any]:
    """Divides the saved requests that are inconclusive, dropped or pending by the dropped copies.

    Each ratio is None if `dropped_copy_count` is 0.
    """
    counts = Counter(inconclusive_counts) + Counter(run_ledger["dropped"])
    counts += Counter(pending=run_ledger["pending"])
    ratios = {
        reason: round(count / dropped_copy_count, 4) if dropped_copy_count else None
        for reason, count in [("total", counts.total()), *counts.most_common()]
    }
    return {
        "dropped_copy_count": dropped_copy_count,
        "requests_without_verdict_per_dropped_copy": ratios.pop("total"),
        "requests_without_verdict_per_dropped_copy_by_reason": ratios,
    }

"""The scorer gives no credit for a verdict that is right by chance."""

import unittest
from typing import Any

from scoring import RequestTruth, Score, VerdictLine, check_gate, list_false_gate_failures

FIELDS = {"total": r"response body\.total", "stock": r"rows items\.stock"}
TOTAL, STOCK, BANNER = "response body.total", "rows items.stock", "response body.banner"


def build_line(verdict: str, *names: str, disposition: Any = "regression") -> VerdictLine:
    differences = [
        {"channel": channel, "field": field, "disposition": disposition}
        for channel, field in map(str.split, names)
    ]
    return {
        "headers": {"x-request-id": "0"},
        "verdict": verdict,
        "reason": "budget" if verdict == "inconclusive" else None,
        "differences": differences,
    }


def score_request(request: RequestTruth, *lines: VerdictLine) -> Score:
    score = Score()
    score.add_service("shop", FIELDS, {"0": request}, lines)
    return score


class VerdictTest(unittest.TestCase):
    def assert_outcome(self, expected: str, request: RequestTruth, *lines: VerdictLine) -> None:
        self.assertEqual(score_request(request, *lines).outcomes, {expected: 1})

    def test_regression_is_found_only_if_the_mismatch_blames_its_field(self) -> None:
        request = RequestTruth("POST /orders", True, ["total"])
        self.assert_outcome("correct", request, build_line("mismatch", BANNER, TOTAL))
        self.assert_outcome("wrong_field", request, build_line("mismatch", BANNER))
        self.assert_outcome("wrong_field", request, build_line("mismatch", f"{TOTAL}_tax"))
        excused_line = build_line("mismatch", TOTAL, disposition={"unattributed": "state"})
        self.assert_outcome("wrong_field", request, excused_line)
        self.assert_outcome("missed_regression", request, build_line("match"))
        self.assert_outcome("budget", request, build_line("inconclusive", TOTAL))
        self.assert_outcome("no_verdict", request)

    def test_each_regression_of_a_request_has_its_own_recall(self) -> None:
        request = RequestTruth("POST /orders", True, ["stock", "total"])
        summary = score_request(request, build_line("mismatch", STOCK)).summarize()
        self.assertEqual(summary["recall"], {"shop/stock": "1/1", "shop/total": "0/1"})
        self.assertEqual(summary["outcomes"], {"wrong_field": 1})

    def test_optional_field_excuses_no_other_field_and_no_unchanged_candidate(self) -> None:
        request = RequestTruth("GET /orders", False, optional_fields=FIELDS["total"])
        self.assert_outcome("correct", request, build_line("match"))
        self.assert_outcome("correct", request, build_line("mismatch", TOTAL))
        self.assert_outcome("false_mismatch", request, build_line("mismatch", TOTAL, BANNER))
        unchanged_request = request.remove_regressions()
        self.assert_outcome("false_mismatch", unchanged_request, build_line("mismatch", TOTAL))

    def test_duplicate_verdict_is_an_error(self) -> None:
        with self.assertRaisesRegex(ValueError, "duplicate"):
            score_request(RequestTruth("GET /", False), build_line("match"), build_line("match"))


class TargetTest(unittest.TestCase):
    def test_reads_hide_neither_a_write_without_a_verdict_nor_a_false_mismatch(self) -> None:
        score = score_request(RequestTruth("POST /orders", True))
        score.merge(score_request(RequestTruth("GET /", False), build_line("mismatch", TOTAL)))
        score.outcomes["correct"] += 1_000_000
        self.assertEqual(
            [text for text in score.list_missed_targets() if not text.startswith("recall")],
            ["correct on shop POST /orders: 0/1, below 0.99", "false_mismatch: 1, above 0"],
        )

    def test_one_false_match_misses_the_targets_whatever_the_recall(self) -> None:
        score = score_request(RequestTruth("GET /", False, ["total"]), build_line("match"))
        score.outcomes["correct"] += 1_000_000
        for counts in (score.planted_counts, score.found_counts):
            counts.update({"shop/total": 1000, "shop/stock": 1000})
        self.assertEqual(score.list_missed_targets(), ["missed_regression: 1, above 0"])

    def test_regression_that_never_occurred_misses_its_target(self) -> None:
        score = score_request(
            RequestTruth("GET /", False, ["total"]), build_line("mismatch", TOTAL)
        )
        self.assertEqual(
            score.list_missed_targets(),
            ["recall of shop/stock: 0/0, below 0.99"],
        )

    def test_short_run_allows_a_few_inconclusive_verdicts_and_no_wrong_one(self) -> None:
        score = score_request(RequestTruth("GET /", False, ["total"]), build_line("match"))
        score.outcomes.update({"correct": 990, "state": 9})
        self.assertEqual(score.list_short_run_failures(), ["missed_regression: 1, above 0"])
        score.outcomes.update({"state": 1})
        self.assertEqual(score.list_short_run_failures()[1:], ["correct: 990/1001, below 0.99"])

    def test_gate_must_name_the_race_on_its_route_and_nowhere_else(self) -> None:
        def count_errors(route: str, failure: str, racy_route: str | None) -> int:
            gate = {"passed": False, "checks": [{"name": route, "failures": [failure]}]}
            return len(check_gate(gate, is_regressed=True, racy_route=racy_route))

        self.assertEqual(count_errors("GET /a", "concurrency regression", "GET /a"), 0)
        self.assertEqual(count_errors("GET /a", "too few verdicts", "GET /a"), 1)
        self.assertEqual(count_errors("GET /b", "concurrency regression", "GET /a"), 2)
        self.assertEqual(count_errors("GET /a", "concurrency regression", None), 1)

    def test_gate_may_fail_a_correct_candidate_only_for_a_route_with_too_few_requests(self) -> None:
        truth = {str(index): RequestTruth("GET /a", has_effects=False) for index in range(3)}
        reasons = [
            f"GET /a: {count} conclusive verdicts; min_comparisons_per_route is 10"
            for count in (3, 2)
        ] + ["uncompared effects: the control executed cache write worker outside any request"]
        gate = {"settings": {"min_comparisons_per_route": 10}, "reasons": reasons}
        self.assertEqual(list_false_gate_failures(gate, truth), reasons[1:])

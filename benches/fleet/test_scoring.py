"""The truth that the observer scores the checkout's verdicts against."""

import unittest

from fleet.observer import select_truth
from tests.accuracy.scoring import build_checkout_truth

TRUTH = {
    "r1-7-9": build_checkout_truth("check_out", ["wrong_total"]),
    "r1-7-10": build_checkout_truth("get_order", ["wrong_total"]),
}


class SelectTruthTest(unittest.TestCase):
    def test_a_read_has_the_regression_of_its_compared_write(self) -> None:
        self.assertEqual(select_truth(TRUTH, set(TRUTH)), TRUTH)

    def test_a_read_has_no_regression_if_its_write_was_dropped(self) -> None:
        self.assertFalse(select_truth(TRUTH, {"r1-7-10"})["r1-7-10"].regressions)

    def test_a_write_keeps_its_regression_after_a_dropped_request(self) -> None:
        self.assertEqual(select_truth(TRUTH, {"r1-7-9"}), {"r1-7-9": TRUTH["r1-7-9"]})

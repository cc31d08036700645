"""MUTANT-3: a call with `1000.0` for `1000` matches, although the provider requires an integer.

Trigger: v2 sends the amount as a float. With --control, v2 sends a wrong amount.
Expected: every request is a mismatch on v2, and the gate fails.
Actual: every request matches, and the gate passes.
Cause: `are_numbers_equal` (diff/src/value.rs) compares JSON numbers by their values.
"""

from cluster import IS_CONTROL, Response
from regression_fixture import check_rejected_regression
from user_cluster import Case

case = Case(
    'shared.keep = ["body.amount"]\ninbound."POST /charges" = {}\noutbound."POST /charges" = {}'
)


@case.add_provider_route("POST /charges")
def validate_amount(request):
    amount = request.parse_json()["amount"]
    return Response({}, 200 if isinstance(amount, int) and amount != 9999 else 400)


@case.add_route("POST /charges")
def create_charge(request):
    amount = request.parse_json()["amount"]
    if request.is_regressed:
        amount = 9999 if IS_CONTROL else float(amount)
    return request.call_provider("POST", "/charges", {"amount": amount})


def test_case(cluster):
    requests = [("charge", "/charges", {"amount": 1000 + 137 * index}) for index in range(10)]
    check_rejected_regression(cluster, requests)


case.run_test(test_case)

"""USER-15: a candidate that texts another one-time code than it stores is a match.

Trigger: the service draws a 6-digit code, stores it, and sends it by SMS. The candidate draws
it twice, so no customer can ever confirm. The control has one value in the row and in the call,
in every round.
Expected: every request is a mismatch, and `report --check` exits with 1.
Actual: every request is a match, and `report --check` exits with 0.
Cause: `remove_side_noise` (crates/diff/src/profile/noise.rs:76-83) checks that "one value that
occurs twice has one counterpart" only for values of at least `MIN_UNIQUE_LENGTH` = 8
characters. One-time codes and delivery PINs have 4 to 6.
--control: the code has 8 digits.
"""

import secrets

from cluster import IS_CONTROL
from user_cluster import Case

DIGIT_COUNT = 8 if IS_CONTROL else 6
case = Case(
    schema="CREATE TABLE challenges (id serial PRIMARY KEY, code text);",
    policy="""
[inbound."POST /challenges"]
[outbound."POST /messages"]
[table.challenges]
keep = ["id"]
""",
)


def draw_code():
    return str(10 ** (DIGIT_COUNT - 1) + secrets.randbelow(9 * 10 ** (DIGIT_COUNT - 1)))


@case.add_provider_route("POST /messages")
def send_message(request):
    return {}


@case.add_route("POST /challenges")
def create_challenge(request):
    code = draw_code()
    request.execute_sql("INSERT INTO challenges (code) VALUES (%s)", code)
    request.call_provider(
        "POST",
        "/messages",
        {"text": f"Your code is {draw_code() if request.is_regressed else code}"},
    )
    return {}


def test_case(cluster):
    for _ in range(12):
        cluster.send_request("challenge", "POST", "/challenges", {})
    cluster.check_regression()


case.run_test(test_case)

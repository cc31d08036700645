"""VERDICT-7: a six-digit code that is constant, or is not the stored one, is a match.

Trigger: the service draws a six-digit code, stores it and sends it by text message.
  redrawn   The candidate calls the generator twice, so that no customer receives the stored
  code.
  constant  The candidate stores and sends 123456 for every customer.
Expected: mismatch. docs/comparison.md names a PIN as a random value, which "is `reused` if the
candidate repeats it among the field's last 16 values while the control repeats none".
Actual: every request is a match, and `report --check` exits with 0.
Cause: crates/diff/src/profile/noise.rs:76-78. `continue` for a term below MIN_UNIQUE_LENGTH (8)
skips both the check that one value has one counterpart and the check for reuse.

--control uses eight digits.
"""

import secrets

from cluster import IS_CONTROL
from verdict_cluster import Case

DIGIT_COUNT = 8 if IS_CONTROL else 6
case = Case(
    settings={"replay.candidate": '"v2"'},
    schema="""
CREATE TABLE logins (id serial PRIMARY KEY, account_id int, digits text);
CREATE TABLE pickups (id serial PRIMARY KEY, account_id int, digits text);
""",
    policy="""
[shared]
keep = ["request.account_id"]
[inbound."POST /redrawn"]
[inbound."POST /constant"]
[outbound."POST /sms"]
[table."*"]
keep = ["id", "account_id"]
""",
)
case.add_provider_route("POST /sms")(lambda request: {"ok": True})


def create_code():
    return f"{secrets.randbelow(10**DIGIT_COUNT):0{DIGIT_COUNT}d}"


def store_and_send(request, table, stored_code, sent_code):
    request.execute_sql(
        f"INSERT INTO {table} (account_id, digits) VALUES (%s, %s)",
        request.parse_json()["account_id"],
        stored_code,
    )
    request.call_provider("POST", "/sms", {"text": f"Your number is {sent_code}"})
    return {}


@case.add_route("POST /redrawn")
def send_login_code(request):
    code = create_code()
    return store_and_send(request, "logins", code, create_code() if request.is_regressed else code)


@case.add_route("POST /constant")
def send_pickup_code(request):
    code = "12345678"[:DIGIT_COUNT] if request.is_regressed else create_code()
    return store_and_send(request, "pickups", code, code)


def test_case(cluster):
    for index in range(12):
        for name in ("redrawn", "constant"):
            cluster.send_request(name, "POST", f"/{name}", {"account_id": 4100 + index})
    return cluster.check_regression()


case.run_test(test_case)

"""VERDICT-11: an UPDATE that drops the leading zero of a text column is a match.

Trigger: the candidate passes a phone number or a sort code through an integer, and stores
7700900500 for 07700900500. The column is `text`, and its old value has only digits too.
Expected: mismatch in accounts.phone and accounts.sort_code.
Actual: every request is a match, and `report --check` exits with 0.
Cause: crates/diff/src/channel/rows/mod.rs:235-238. `has_other_value` computes a counter's
increment for a column of any type, and `Decimal::parse` ignores leading zeros, so both
increments are equal.

--control starts with NULL in both columns, so that there is no increment.
"""

from cluster import IS_CONTROL
from verdict_cluster import Case

OLD_VALUES = "NULL, NULL" if IS_CONTROL else "'07700900' || (n - 4000), '004455'"
case = Case(
    settings={"replay.candidate": '"v2"'},
    schema=f"""
CREATE TABLE accounts (id int PRIMARY KEY, phone text, sort_code text);
INSERT INTO accounts SELECT n, {OLD_VALUES} FROM generate_series(4100, 4199) n;
""",
    policy="""
[shared]
keep = ["request.account_id", "request.sort_code"]
[inbound."POST /phone"]
[inbound."POST /sort_code"]
[table.accounts]
keep = ["id", "sort_code"]
""",
)


def update_column(request, column):
    body = request.parse_json()
    value = str(int(body[column])) if request.is_regressed else body[column]
    request.execute_sql(
        f"UPDATE accounts SET {column} = %s WHERE id = %s", value, body["account_id"]
    )
    return {}


case.add_route("POST /phone")(lambda request: update_column(request, "phone"))
case.add_route("POST /sort_code")(lambda request: update_column(request, "sort_code"))


def test_case(cluster):
    for index in range(12):
        cluster.send_request(
            "phone",
            "POST",
            "/phone",
            {"account_id": 4100 + index, "phone": f"07700900{500 + index}"},
        )
        cluster.send_request(
            "sort_code",
            "POST",
            "/sort_code",
            {"account_id": 4150 + index, "sort_code": f"0{12340 + index}"},
        )
    return cluster.check_regression()


case.run_test(test_case)

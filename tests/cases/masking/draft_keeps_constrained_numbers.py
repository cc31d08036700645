"""ADMIN-18: a draft keeps a numeric column outside any decision, because it is in a primary key or has a check.

Trigger: `gift_cards.card_no` is the primary key, `payout_accounts.account_no` is a part of one, and
`customers.credit_score` has a range check. The operator uses the unedited draft of `setup`.
Expected: "Outside the decisions, a draft keeps generated keys, and amounts, times and booleans with known
names" (docs/masking.md). These columns are masked, or are listed in a decision.
Actual: all three are kept without a decision or a comment, and the snapshot has the card and account numbers.
Cause: `classify_column` (crates/audit/src/suggest/tables.rs) and `repair_violation` (repair.rs) choose
`CONSTRAINED` for a name of neutral words, and `classify_decision` (decisions.rs) lists only one with text.
--control: the columns have no constraint.
"""

import random
import tomllib

from cluster import IS_CONTROL
from drafted_policy import run_setup
from user_cluster import Case, exit_with_result

GENERATOR = random.Random(1)
CARD_NUMBERS = [str(GENERATOR.randrange(10**8, 10**9)) for _ in range(24)]
ACCOUNT_NUMBERS = [str(GENERATOR.randrange(10**7, 10**8)) for _ in range(24)]
SCHEMA = """
CREATE TABLE customers (id serial PRIMARY KEY, last_name text, credit_score int);
CREATE TABLE gift_cards (card_no bigint, customer_id int REFERENCES customers, balance_cents int);
CREATE TABLE payout_accounts (customer_id int REFERENCES customers, sort_code int, account_no int);
"""
CONSTRAINTS = """
ALTER TABLE customers ADD CHECK (credit_score BETWEEN 300 AND 850);
ALTER TABLE gift_cards ADD PRIMARY KEY (card_no);
ALTER TABLE payout_accounts ADD PRIMARY KEY (sort_code, account_no);
"""
ROWS = "".join(
    f"INSERT INTO customers VALUES ({index}, 'Okafor', {500 + 13 * index});"
    f"INSERT INTO gift_cards VALUES ({card}, {index}, 2500);"
    f"INSERT INTO payout_accounts VALUES ({index}, 203040, {account});"
    for index, (card, account) in enumerate(zip(CARD_NUMBERS, ACCOUNT_NUMBERS, strict=True), 1)
)
COLUMNS = {"customers": "credit_score", "gift_cards": "card_no", "payout_accounts": "account_no"}
case = Case(policy="", schema=SCHEMA + ("" if IS_CONTROL else CONSTRAINTS) + ROWS)


@case.add_route("GET /customers/{customer_id}/balance")
def get_balance(request):
    statement = "SELECT balance_cents FROM gift_cards WHERE customer_id = %s"
    return dict(request.execute_sql(statement, request.path_parameters["customer_id"])[0])


def test_case(cluster):
    from stored_values import list_stored_values

    def send_traffic():
        for customer_id in range(1, 13):
            cluster.send_request("balance", "GET", f"/customers/{customer_id}/balance")

    tables = tomllib.loads(run_setup(cluster, send_traffic)[1])["table"]
    cluster.start_shadow_or_exit()
    stored_count = len(list_stored_values(cluster, CARD_NUMBERS + ACCOUNT_NUMBERS))
    kept_columns = [
        name for table, name in COLUMNS.items() if name in tables[table].get("keep", [])
    ]
    print(f"{stored_count} of 48 card and account numbers are stored")
    exit_with_result({"kept_without_decision": []}, {"kept_without_decision": kept_columns})


case.run_test(test_case, starts_shadow=False)

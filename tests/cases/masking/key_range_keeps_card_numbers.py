"""FINAL-2: a draft keeps gift card numbers if the table has both serial and Snowflake IDs.

Trigger: `gift_cards` has the IDs 1 to 200, and one of 19 digits. `--control` omits that row.
Expected: No capture has a card number, since none is an ID.
"""

import random

from cluster import IS_CONTROL
from drafted_policy import check_captures, start_with_draft, write_har
from user_cluster import Case

NUMBERS = [str(number) for number in random.Random(1).sample(range(7 * 10**11, 8 * 10**11), 200)]
ROWS = [f"({index + 1}, md5('{number}'))" for index, number in enumerate(NUMBERS)]
ROWS += [] if IS_CONTROL else ["(1541815603606036480, md5('700000000001'))"]
case = Case(
    policy="",
    schema=f"""CREATE TABLE gift_cards (id bigint PRIMARY KEY, number_hash text);
INSERT INTO gift_cards VALUES {", ".join(ROWS)}; ANALYZE;""",
)
case.add_route("GET /gift-cards/{number}")(lambda request: {"status": "active"})


def test_case(cluster):
    write_har(cluster, [("GET", f"/gift-cards/{number}", None) for number in NUMBERS[:40]])
    start_with_draft(cluster, "--har", "sample.har", "--database")
    cluster.run_command("run", "start")
    for number in NUMBERS[40:70]:
        cluster.send_request("read", "GET", f"/gift-cards/{number}")
    check_captures(cluster, {"card_numbers": NUMBERS[40:70]})


case.run_test(test_case, starts_shadow=False)

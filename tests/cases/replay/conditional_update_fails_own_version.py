"""REVIEW-11: production's own version fails the gate if a conditional UPDATE races.

Trigger: concurrent bids run `UPDATE lots SET high = $1 WHERE high < $1`. How many of them change
the row depends on their order.
Expected: every request is a match, and `report --check` exits with 0.
Actual: every request is a match, but the gate fails with "uncompared effects: the candidate
changed rows of lots outside any request".
--control sends the bids one at a time, each in the same session.
"""

from concurrent.futures import ThreadPoolExecutor

from cluster import IS_CONTROL
from verdict_cluster import Case

BID_COUNT = 90
case = Case(
    settings={"replay.call_window": '"1s"'},
    schema="CREATE TABLE lots (id int PRIMARY KEY, high int); INSERT INTO lots VALUES (1, 0);",
    policy="""
[inbound."POST /bids"]
keep = ["request.amount"]
[table.lots]
keep = ["id", "high"]
""",
)


@case.add_route("POST /bids")
def create_bid(request):
    amount = request.parse_json()["amount"]
    request.execute_sql("UPDATE lots SET high = %s WHERE id = 1 AND high < %s", amount, amount)
    return {}


def test_case(cluster):
    def send_bid(amount):
        session = "bidder" if IS_CONTROL else f"bidder{amount}"
        cluster.send_request("bid", "POST", "/bids", {"amount": amount}, session=session)

    with ThreadPoolExecutor(1 if IS_CONTROL else 6) as executor:
        list(executor.map(send_bid, range(1, BID_COUNT + 1)))
    match_count = cluster.replay_traffic("v1")["bid"]["match"]
    gate_status = cluster.check_gate()
    return gate_status == 0, (
        "expected: report --check exits 0; "
        f"actual: it exits {gate_status}, and {match_count} of {BID_COUNT} requests match"
    )


case.run_test(test_case)

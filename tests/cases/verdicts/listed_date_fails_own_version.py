"""TOKEN-6: production's own version differs in a date that its request also has.

Trigger: the response lists fixed delivery dates, and the request has one of them. No rule keeps them.
--control: the request has another date.
"""

from cluster import IS_CONTROL
from user_cluster import Case, exit_with_result

case = Case('inbound."POST /delivery" = {}')
DATES = [f"2031-03-{day}" for day in range(10, 16)]


@case.add_route("POST /delivery")
def choose_date(_request):
    return {"available_dates": DATES}


def test_case(cluster):
    for date in DATES * 2:
        body = {"delivery_date": "2031-08-20" if IS_CONTROL else date}
        cluster.send_request("delivery", "POST", "/delivery", body)
    outcomes = dict(cluster.replay_traffic("v1")["delivery"])
    exit_with_result([{"match": 12}, 0], [outcomes, cluster.run_gate()])


case.run_test(test_case)

"""VERDICT-14: wrong prices match in a list whose order varies and whose elements have a new ID.

Trigger: the service iterates over a Python set (as over a Go map), so the order of the lines
differs between processes. Each line also has a new UUID. The candidate adds 40 to every price.
Expected: mismatch ("Is an array whose order varies: the same elements").
Actual: every request is a match, and `report --check` exits with 0.
Cause: crates/diff/src/walk.rs:155,266-278 recognizes a reordering only if the elements' hashes
are equal, which the new ID prevents. The elements are compared by index, so `items[].price` is
learned as a random number (profile/noise.rs:170-175), and any price within twice the menu's
price range is accepted (profile/format.rs:114).

--control leaves the ID out.
"""

import uuid

from cluster import IS_CONTROL
from verdict_cluster import Case

case = Case(
    settings={"replay.candidate": '"v2"'},
    policy="""
[inbound."POST /quotes"]
keep = ["response.items[].id", "response.items[].sku", "response.items[].price"]
""",
)
PRICES = {
    "pizza": 950,
    "salad": 620,
    "cola": 210,
    "soup": 480,
    "rice": 300,
    "tofu": 770,
    "cake": 410,
    "wrap": 560,
    "nuts": 150,
    "dal": 690,
}


@case.add_route("POST /quotes")
def create_quote(request):
    return {
        "items": [
            {
                "id": None if IS_CONTROL else str(uuid.uuid4()),
                "sku": sku,
                "price": PRICES[sku] + 40 * request.is_regressed,
            }
            for sku in set(PRICES)
        ]
    }


def test_case(cluster):
    for _ in range(12):
        cluster.send_request("quote", "POST", "/quotes", {})
    return cluster.check_regression()


case.run_test(test_case)

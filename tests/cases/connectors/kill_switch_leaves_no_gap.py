"""CONNECT-29: production's own version gets no mismatch; requests that the shadow lacks are a
gap.

Trigger: ten sessions each add three items to a cart. The local kill switch is on during the
second request of each. The range is replayed on production's version.
Expected: no mismatch. The third requests are `session_gap`, as they are after a dropped copy.
Actual: 10 mismatches (count 2 against 3).
Cause: crates/tee/src/producer/copy.rs:345-347 and 105-109 count the request as ineligible, and
report neither its session nor an untraced range.

--control drops the second requests as `body_too_large` instead.
"""

import collections
import time

from cluster import Case
from cluster_fixture import IS_CONTROL, run_case

case = Case(
    settings={"agent.local.socket": '"tee.sock"', "capture.max_body_bytes": '"64 KiB"'},
    policy="""
[inbound."POST /cart/items"]
keep = ["response.item_count"]
""",
)
item_counts = collections.Counter()


@case.add_route("POST /cart/items")
def add_item(request):
    item_counts[request.headers["x-session"]] += 1
    return {"item_count": item_counts[request.headers["x-session"]]}


def test_case(cluster):
    def add_items(body):
        time.sleep(1)
        for index in range(10):
            assert (
                cluster.send_request(
                    "item", "POST", "/cart/items", body, session=f"user{index}"
                ).status
                == 200
            )

    switch_path = cluster.directory / "tee.disabled"
    add_items({})
    if not IS_CONTROL:
        switch_path.touch()
    add_items({"note": "x" * 100_000} if IS_CONTROL else {})
    switch_path.unlink(missing_ok=True)
    add_items({})
    expected = {"match": 10, "no_verdict": 10, "inconclusive:session_gap": 10}
    outcomes = dict(cluster.replay_traffic("v1")["item"])
    return outcomes == expected, expected, outcomes


run_case(case, test_case)

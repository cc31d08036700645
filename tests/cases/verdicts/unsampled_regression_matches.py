"""M5: a regression that only production's state shows is a `match` after its route's first 256 matches.

Trigger:  After 400 quotes, staff mark the restaurant as busy, for which the candidate's quote is
          wrong. The snapshot lacks that write. `--control` omits the 400 quotes.
Expected: No wrong quote is a `match`.
Actual:   They are matches, except for those that are sampled.
Cause:    `select_for_verification` (crates/replay/src/routes.rs) then selects one match each second
          and 1%. A mismatch among those does not revise the matches that are settled.
"""

import time

from node_cluster import IS_CONTROL_RUN, Case

case = Case(
    schema="""
CREATE TABLE restaurants (id int PRIMARY KEY, is_busy bool);
INSERT INTO restaurants VALUES (1, false);
""",
    policy="""
[inbound."GET /quote"]
keep = ["response.fee_cents"]
[table.restaurants]
keep = ["id", "is_busy"]
""",
)


@case.add_route("GET /quote")
def get_quote(request):
    is_busy = request.execute_sql("SELECT is_busy FROM restaurants")[0]["is_busy"]
    return {"fee_cents": 0 if is_busy and request.is_regressed else 250}


def test_case(cluster):
    cluster.start_run()
    for _ in range(0 if IS_CONTROL_RUN else 400):
        cluster.send_request("correct", "GET", "/quote")
    cluster.execute_sql("UPDATE restaurants SET is_busy = true")
    # The pause separates the write from the wrong quotes by more than the clocks' error.
    time.sleep(0.5)
    for _ in range(20):
        cluster.send_request("wrong", "GET", "/quote")
    match_count = cluster.finish_run()["wrong"]["match"]
    return "0 wrong quotes match", f"{match_count} wrong quotes match"


case.run_test(test_case)

"""TIMELINE-8: a correct sum of an added column is a mismatch if an uncopied writer precedes the retained states.

Trigger:  the candidate's migration adds `total_cents`, which it writes and sums correctly. One of two rows is created by a
          request that bypasses the gateway. Other traffic continues for 50 s, and the sum is then read.
Expected: no mismatch.
Actual:   the read is one.
Baseline: the sum is also read after 3 s.
"""

import time

from baseline_checks import check_mismatches, configure_migration, declare_routes, select_variants
from cluster import send_request
from user_cluster import Case

PAUSE_SECONDS = select_variants(baseline=3, old_writer=50)
case = Case(
    'shared.keep = ["body.id", "body.sum"]\ntable."*".keep = ["id", "price_cents"]'
    + declare_routes(["items", "visits", *PAUSE_SECONDS]),
    configure_migration("ALTER TABLE items ADD total_cents int"),
    schema="CREATE TABLE items (id int PRIMARY KEY, price_cents int); CREATE TABLE visits (id serial PRIMARY KEY)",
)


@case.add_route("POST /items")
def create_item(request):
    request.execute_sql(
        "INSERT INTO items VALUES %s",
        (request.parse_json()["id"], 850) + (850,) * request.is_regressed,
    )
    return {}


@case.add_route("POST /visits")
def record_visit(request):
    request.execute_sql("INSERT INTO visits DEFAULT VALUES")
    return {}


@case.add_route("POST /{label}")
def get_revenue(request):
    return request.execute_sql(
        f"SELECT sum({'total_cents' if request.is_regressed else 'price_cents'}) FROM items"
    )[0]


def test_case(cluster):
    cluster.send_request("unaffected", "POST", "/items", {"id": 70001})
    send_request(cluster.ports["service"], "POST", "/items", {"id": 70002})
    for label, pause_seconds in PAUSE_SECONDS.items():
        for _ in range(pause_seconds):
            time.sleep(1)
            cluster.send_request("unaffected", "POST", "/visits")
        cluster.send_request(label, "POST", f"/{label}")
    check_mismatches(cluster, is_expected=False)


case.run_test(test_case)

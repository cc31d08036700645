"""SQL-13: rows that are inserted in the wrong order match if only a write depends on the order.

Trigger:  a request stores a delivery's stops, and the next one completes the first by `id`. v2 inserts them in reverse
          order, and so completes the last.
Expected: each second request is a mismatch.
Actual:   every request matches.
Baseline: the second request only reads that stop.
"""

from baseline_checks import CANDIDATE_V2, check_wrong_candidate, declare_routes, select_variants
from user_cluster import Case

CONDITION = "id = (SELECT min(id) FROM stops WHERE delivery_id = %s)"
STATEMENTS = select_variants(
    baseline=f"SELECT kind FROM stops WHERE {CONDITION}",
    write=f"UPDATE stops SET status = 'done' WHERE {CONDITION}",
)
case = Case(
    'shared.keep = ["body.id", "body.stops.kind"]\ntable.stops.keep = ["id", "delivery_id", "kind", "status"]'
    + declare_routes(["deliveries", *STATEMENTS]),
    CANDIDATE_V2,
    schema="CREATE TABLE stops (id bigserial PRIMARY KEY, delivery_id int, kind text, status text);"
    "ALTER SEQUENCE stops_id_seq RESTART 48210",
)


@case.add_route("POST /deliveries")
def create_delivery(request):
    kinds = ["kitchen", "depot", "customer"][:: -1 if request.is_regressed else 1]
    statement = "INSERT INTO stops (delivery_id, kind) SELECT %s, unnest(%s)"
    request.execute_sql(statement, request.parse_json()["id"], kinds)
    return {}


@case.add_route("POST /{label}")
def use_first_stop(request):
    statement = STATEMENTS[request.path_parameters["label"]]
    return {"stops": request.execute_sql(statement, request.parse_json()["id"])}


def test_case(cluster):
    for delivery_id, label in enumerate(list(STATEMENTS) * 3, 7100):
        body = {"id": delivery_id}
        cluster.send_request("unaffected", "POST", "/deliveries", body, session=delivery_id)
        cluster.send_request(label, "POST", f"/{label}", body, session=delivery_id)
    check_wrong_candidate(cluster)


case.run_test(test_case)

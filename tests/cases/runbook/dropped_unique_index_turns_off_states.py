"""RUNBOOK-2: after production drops a unique constraint, requests use that table's snapshot until the next generation.

Trigger:  production drops the constraint and inserts a duplicate. v2 is wrong if a table has one, and a request follows at once.
Expected: it is a mismatch.
Actual:   it runs on the snapshot, and matches.
Baseline: a table that never had the constraint.
"""

from baseline_checks import CANDIDATE_V2, check_wrong_candidate, declare_routes, select_variants
from user_cluster import Case

CONSTRAINTS = select_variants(baseline="", changed="UNIQUE")
case = Case(
    'shared.keep = ["body.bonus"]\ntable."*".keep = ["id", "rank"]' + declare_routes(CONSTRAINTS),
    CANDIDATE_V2,
    schema="".join(
        f"CREATE TABLE {label} (id int PRIMARY KEY, rank int {it}); INSERT INTO {label} VALUES (7100, 1);"
        for label, it in CONSTRAINTS.items()
    ),
)


@case.add_route("POST /{label}")
def get_bonus(request):
    rows = request.execute_sql(f"SELECT id FROM {request.path_parameters['label']}")
    return {"bonus": 50 if len(rows) > 1 and request.is_regressed else 0}


def test_case(cluster):
    for label in CONSTRAINTS:
        cluster.execute_sql(
            f"ALTER TABLE {label} DROP CONSTRAINT IF EXISTS {label}_rank_key; INSERT INTO {label} VALUES (7101, 1)"
        )
        cluster.send_request(label, "POST", f"/{label}")
    check_wrong_candidate(cluster)


case.run_test(test_case)

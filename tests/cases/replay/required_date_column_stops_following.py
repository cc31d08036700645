"""PATCH-1: after a migration has added a required date without a default, reads of later inserts are inconclusive.

Trigger:  the candidate's migration adds `date NOT NULL` to an empty table. Another writer then inserts a row.
Expected: a read of that row matches.
Actual:   it runs on the snapshot, and gets no conclusive verdict.
Baseline: the added column is an integer.
"""

from baseline_checks import check_outcome, configure_migration, declare_routes, select_variants
from user_cluster import Case

COLUMN_TYPES = select_variants(baseline="int", dated="date")
case = Case(
    'shared.keep = ["body.count"]\ntable."*".keep = ["id"]' + declare_routes(COLUMN_TYPES),
    configure_migration(
        "".join(f"ALTER TABLE {label} ADD due {it} NOT NULL;" for label, it in COLUMN_TYPES.items())
    ),
    schema="".join(f"CREATE TABLE {label} (id int PRIMARY KEY);" for label in COLUMN_TYPES),
)


@case.add_route("POST /{label}")
def count_rows(request):
    return request.execute_sql(f"SELECT count(*) FROM {request.path_parameters['label']}")[0]


def test_case(cluster):
    for label in COLUMN_TYPES:
        cluster.execute_sql(f"INSERT INTO {label} VALUES (7100)")
        cluster.send_request(label, "POST", f"/{label}")
    check_outcome(cluster, "match")


case.run_test(test_case)

"""AUDIT-6: a regression in a read matches if it needs a row that the migrated schema refuses.

Trigger:  the candidate's migration adds a required, positive column to a table of closed accounts. Staff then close an
          account, and v2 wrongly gives it a bonus.
Expected: the read is a mismatch.
Actual:   it runs on the snapshot, and matches.
Baseline: the added column is nullable.
"""

import time

from baseline_checks import (
    check_wrong_candidate,
    configure_migration,
    declare_routes,
    select_variants,
)
from user_cluster import Case

CONSTRAINTS = select_variants(baseline="", refused="NOT NULL CHECK (kind > 0)")
case = Case(
    'shared.keep = ["body.bonus"]\ntable."*".keep = ["id"]' + declare_routes(CONSTRAINTS),
    configure_migration(
        "".join(f"ALTER TABLE {label} ADD kind int {it};" for label, it in CONSTRAINTS.items())
    ),
    schema="".join(f"CREATE TABLE {label} (id int PRIMARY KEY);" for label in CONSTRAINTS),
)


@case.add_route("POST /{label}")
def get_bonus(request):
    is_closed = request.execute_sql(f"SELECT id FROM {request.path_parameters['label']}")
    return {"bonus": 50 if is_closed and request.is_regressed else 0}


def test_case(cluster):
    for label in CONSTRAINTS:
        cluster.execute_sql(f"INSERT INTO {label} VALUES (7100)")
        time.sleep(0.5)
        cluster.send_request(label, "POST", f"/{label}")
    check_wrong_candidate(cluster)


case.run_test(test_case)

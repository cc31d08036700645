"""SQL-17: a PL/pgSQL assignment of `CURRENT_TIMESTAMP` directly after a procedure's `COMMIT` gets the real time.

Trigger:  the candidate stores the time through such a procedure, on a connection that stays open.
Expected: every request matches.
Actual:   from its second call on, the procedure stores the real time.
Baseline: the procedure assigns `now()`.
"""

import functools
import os

import psycopg2

from baseline_checks import CANDIDATE_V2, check_outcome, declare_routes, select_variants
from user_cluster import Case

EXPRESSIONS = select_variants(baseline="now()", keyword="CURRENT_TIMESTAMP")
case = Case(
    'shared.keep = ["body.id"]\ntable.visits.keep = ["id", "created_at"]'
    + declare_routes(EXPRESSIONS),
    CANDIDATE_V2,
    schema="CREATE TABLE visits (id int PRIMARY KEY, created_at timestamptz);"
    + "".join(
        f"CREATE PROCEDURE record_{label}(id int) LANGUAGE plpgsql AS $$ DECLARE start_time timestamptz;"
        f"BEGIN COMMIT; start_time := {expression}; INSERT INTO visits VALUES (id, start_time); END $$;"
        for label, expression in EXPRESSIONS.items()
    ),
)


@functools.cache
def open_connection():
    connection = psycopg2.connect(os.environ["DATABASE_URL"])
    connection.autocommit = True
    return connection


@case.add_route("POST /{label}")
def record_visit(request):
    call = f"CALL record_{request.path_parameters['label']}(%(id)s)"
    statement = call if request.is_regressed else "INSERT INTO visits VALUES (%(id)s, now())"
    open_connection().cursor().execute(statement, request.parse_json())
    return {}


def test_case(cluster):
    for visit_id, label in enumerate(list(EXPRESSIONS) * 4, 7100):
        cluster.send_request(label, "POST", f"/{label}", {"id": visit_id})
    check_outcome(cluster, "match")


case.run_test(test_case)

"""TIMERS-2, RECHECK-9: on a private database, a job that disconnects hides a missing `ROLLBACK`.

Trigger:  v2 answers 402 without a rollback, and its pool closes the idle connection after 10 s. Both versions have a job
          that locks a row for 7 s after each 20 s, and ends that transaction by disconnecting. The route needs a private database.
Expected: the request is no match.
Actual:   it matches.
Baseline: the route runs on a branch.
"""

import contextlib
import os
import sys
import threading
import time

import psycopg2

from baseline_checks import (
    CANDIDATE_V2,
    check_no_match,
    declare_routes,
    select_variants,
)
from cluster import Response
from user_cluster import Case

PREFIXES = select_variants(baseline="", private="LOCK TABLE orders IN ACCESS SHARE MODE;")
case = Case(
    'table."*".keep = ["id"]' + declare_routes(PREFIXES),
    {**CANDIDATE_V2, "replay.call_window": '"5s"'},
    schema="CREATE TABLE orders (id serial PRIMARY KEY); CREATE TABLE locks (id int PRIMARY KEY); INSERT INTO locks VALUES (1)",
)


def run_job():
    while True:
        time.sleep(20)
        with (
            contextlib.suppress(psycopg2.Error),
            contextlib.closing(psycopg2.connect(os.environ["DATABASE_URL"])) as connection,
        ):
            connection.cursor().execute("SELECT FROM locks FOR UPDATE SKIP LOCKED")
            time.sleep(7)


@case.add_route("POST /{label}")
def decline_order(request):
    connection = psycopg2.connect(os.environ["DATABASE_URL"])
    connection.cursor().execute(
        PREFIXES[request.path_parameters["label"]] + "INSERT INTO orders DEFAULT VALUES"
    )
    if not request.is_regressed:
        connection.rollback()
    threading.Timer(10, connection.close).start()
    return Response({}, 402)


def test_case(cluster):
    for label in reversed(PREFIXES):
        cluster.send_request(label, "POST", f"/{label}")
    check_no_match(cluster)


if "--serve" in sys.argv:
    threading.Thread(target=run_job, daemon=True).start()
case.run_test(test_case)

"""LIMIT-6: a stored duration that a new lock lengthens by less than 10 ms is reported as a race.

Trigger:  each request takes 5 ms, and stores how long it took. v2 holds a lock for that time.
Expected: no race.
Actual:   the second of two overlapping requests stores up to 10 ms, which is a race.
Baseline: each request takes 40 ms.
"""

import contextlib
import threading
import time

from baseline_checks import CANDIDATE_V2, check_races, declare_routes, select_variants
from user_cluster import Case

WORK_SECONDS = select_variants(baseline=0.04, short=0.005)
case = Case(
    'table.timings.keep = ["id", "elapsed_ms"]' + declare_routes(WORK_SECONDS),
    CANDIDATE_V2,
    schema="CREATE TABLE timings (id serial PRIMARY KEY, elapsed_ms int)",
)
order_lock = threading.Lock()


@case.add_route("POST /{label}")
def create_order(request):
    start_time = time.monotonic()
    with order_lock if request.is_regressed else contextlib.nullcontext():
        time.sleep(WORK_SECONDS[request.path_parameters["label"]])
    elapsed_ms = round((time.monotonic() - start_time) * 1000)
    request.execute_sql("INSERT INTO timings (elapsed_ms) VALUES (%s)", elapsed_ms)
    return {}


def test_case(cluster):
    for label in list(WORK_SECONDS) * 6:
        cluster.send_request(label, "POST", f"/{label}")
    check_races(cluster, WORK_SECONDS, is_expected=False)


case.run_test(test_case)

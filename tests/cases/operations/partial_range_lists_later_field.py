"""UI-10: a replay of a part of a run's range lists a field that only later requests had as untested.

Trigger:  a query parameter first appears after the end of the replayed range.
Expected: the report does not name it.
Actual:   it lists it as unclassified.
Baseline: the range is that of an ended run.
"""

import datetime
import time

from baseline_checks import check_variants, select_labels
from user_cluster import Case

case = Case('[inbound."GET /products"]')
case.add_route("GET /products")(lambda request: {})


def format_current_time():
    return datetime.datetime.now(datetime.UTC).strftime("%Y-%m-%dT%H:%M:%S.%fZ")


def test_case(cluster):
    start_time = format_current_time()
    cluster.send_request("early", "GET", "/products")
    cluster.run_command("run", "stop", "--wait")
    cluster.run_command("run", "start")
    cluster.send_request("early", "GET", "/products")
    time.sleep(1)
    end_time = format_current_time()
    time.sleep(1)
    cluster.send_request("late", "GET", "/products?coupon_kind=spring")
    cluster.run_command("run", "stop", "--wait")
    options = {"baseline": ["--range-of", "1"], "partial": ["--from", start_time, "--to", end_time]}
    results = {}
    for label in select_labels("partial"):
        cluster.run_command("run", "start", *options[label], "--wait")
        results[label] = {"is_listed": "coupon_kind" in cluster.run_command("report")}
    check_variants(results, {"is_listed": False})


case.run_test(test_case)

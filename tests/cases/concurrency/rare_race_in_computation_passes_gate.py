"""RACE-1: a race in mere computation passes the gate unless a fifth of simultaneous overlaps show it.

Trigger: 800 sessions each request a quote. In every eighth overlap, the candidate answers with the other request's amount.
Cause: each check had at most one simultaneous trial, and its confirmation ended after five without an anomaly.
With --control, the candidate is the control.
"""

import hashlib
import itertools
import json

from node_cluster import IS_CONTROL_RUN, Case

case = Case(policy='[inbound."GET /quote"]\nkeep = ["query.cents", "response.cents"]\n')
pending_amounts: list[str] = []
overlap_numbers = itertools.count(1)


@case.add_route("GET /quote")
def compute_quote(request):
    cents = request.query["cents"]
    pending_amounts.append(cents)
    hashlib.pbkdf2_hmac("sha512", b"", b"", 20_000)
    pending_amounts.remove(cents)
    others = pending_amounts.copy()
    is_corrupt = request.is_regressed and others and next(overlap_numbers) % 8 == 0
    return {"cents": others[0] if is_corrupt else cents}


def test_case(cluster):
    cluster.start_run("--candidate", "v1" if IS_CONTROL_RUN else "v2")
    for cents in range(1000, 1800):
        cluster.send_request("quote", "GET", f"/quote?cents={cents}")
    cluster.finish_run()
    [route] = json.loads(cluster.run_command("report", "--json"))["routes"]
    print(route["race_check"])
    return not IS_CONTROL_RUN, route["has_concurrency_regression"]


case.run_test(test_case)

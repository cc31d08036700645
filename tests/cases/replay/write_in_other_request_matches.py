"""LEDGER-6: without a change log, a write that the candidate makes in another request matches.

Trigger: no fault. Production's version redeems a coupon in `POST /checkout`. The candidate does it
in every `POST /quote`, which must write nothing. With --control, there is a change log.
"""

from node_cluster import IS_CONTROL_RUN, Case

case = Case(
    policy="""
[inbound."POST /quote"]
keep = ["request.coupon_id"]
[inbound."POST /checkout"]
keep = ["request.coupon_id"]
[table.coupons]
keep = ["id", "state"]
""",
    schema="""
CREATE TABLE coupons (id int PRIMARY KEY, state text);
INSERT INTO coupons SELECT generate_series(70000, 70099), 'open';
""",
    snapshot_method="follow" if IS_CONTROL_RUN else "copy",
)


@case.add_route("POST /checkout")
def redeem_coupon(request):
    statement = "UPDATE coupons SET state = 'used' WHERE id = %s AND state = 'open'"
    request.execute_sql(statement, request.parse_json()["coupon_id"])
    return {}


@case.add_route("POST /quote")
def get_quote(request):
    return redeem_coupon(request) if request.is_regressed else {}


def test_case(cluster):
    cluster.start_run()
    for coupon_id in range(70000, 70030):
        for name in ("quote", "checkout"):
            body = {"coupon_id": coupon_id}
            cluster.send_request(name, "POST", f"/{name}", body, session=coupon_id)
    match_count = cluster.finish_run()["quote"]["match"]
    actual = {"match_count": match_count, "gate_exit_status": cluster.check_gate()}
    return {"match_count": 0, "gate_exit_status": 1}, actual


case.run_test(test_case)

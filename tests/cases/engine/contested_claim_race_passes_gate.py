"""ENGINE-9: a race for one row is not checked if production refused the second request.

Trigger:  Couriers claim deliveries, and the loser of two claims gets 409. v1 uses one conditional UPDATE. v2 reads
          the row, and then updates it without a lock, so two overlapping claims both get 200. Production serves
          400 claims. 20 deliveries are each claimed by two couriers at the same time.
Expected: The race check reports a race, and `report --check` exits with 1.
Actual:   It checks only claims of different deliveries, and `report --check` exits with 0.
Cause:    `RaceSample::new` (`engine/races/sample.rs`) takes conflicts only from written rows and from equal
          bodies. The loser writes nothing, so none of the 20 pairs is a conflict, although each has one target,
          locks one row in the control and overlapped in production.
--control sends the courier's ID in a header, so that both claims have one body and count as a conflict.
Needs psycopg2.
"""

from concurrent.futures import ThreadPoolExecutor

from cluster import IS_CONTROL, Response
from verdict_cluster import Case

case = Case(
    settings={"replay.candidate": '"v2"'},
    schema="""
CREATE TABLE deliveries (id int PRIMARY KEY, courier_id int);
INSERT INTO deliveries SELECT id, NULL FROM generate_series(7000, 7999) AS id;
""",
    policy="""
[inbound."POST /deliveries/{delivery_id}/claim"]
keep = ["request.courier_id", "header.x-courier-id", "path.delivery_id"]
[table.deliveries]
keep = ["id", "courier_id"]
""",
)


@case.add_route("POST /deliveries/{delivery_id}/claim")
def claim_delivery(request):
    delivery_id = int(request.path_parameters["delivery_id"])
    courier_id = int(request.parse_json().get("courier_id") or request.headers["x-courier-id"])
    update = "UPDATE deliveries SET courier_id = %s WHERE id = %s"
    if request.is_regressed:
        is_claimed = request.execute_sql(
            "SELECT 1 FROM deliveries WHERE id = %s AND courier_id IS NULL", delivery_id
        )
        if is_claimed:
            request.execute_sql(update, courier_id, delivery_id)
    else:
        is_claimed = request.execute_sql(
            update + " AND courier_id IS NULL RETURNING 1", courier_id, delivery_id
        )
    return Response({}, 200 if is_claimed else 409)


def test_case(cluster):
    def send_claim(delivery_id, courier_id):
        body, headers = {"courier_id": courier_id}, {}
        if IS_CONTROL:
            body, headers = {}, {"x-courier-id": str(courier_id)}
        target = f"/deliveries/{delivery_id}/claim"
        return cluster.send_request("claim", "POST", target, body, headers, f"c{courier_id}").status

    with ThreadPoolExecutor(2) as executor:
        for index in range(380):
            courier_ids = [3000 + index, 5000 + index][: 2 if index % 19 == 11 else 1]
            statuses = executor.map(send_claim, [7000 + index] * 2, courier_ids)
            assert sorted(statuses) == [200, 409][: len(courier_ids)]
    cluster.replay_traffic("v2")
    gate_status = cluster.check_gate()
    print([route["race_check"] for route in cluster.report["routes"]])
    return gate_status == 1, f"expected: report --check exits 1; actual: it exits {gate_status}"


case.run_test(test_case)

"""M12: a request that writes wrong content to a large object is no mismatch.

Trigger:  each request stores an invoice as a large object. v2 stores a wrong total.
Expected: every request is a match on v1, and a mismatch on v2.
Actual:   every request is `unverified_rows`.
Cause:    logical decoding does not report the content of large objects.
Control:  the invoice is a row.
"""

from cluster import IS_CONTROL
from database_cluster import DatabaseCase

REQUEST_COUNT = 4
case = DatabaseCase(
    schema="CREATE TABLE invoices (id serial PRIMARY KEY, content text);",
    policy="""
[inbound."POST /invoices"]
[table.invoices]
keep = ["id", "content"]
""",
    settings={"replay.candidate": '"v2"'},
)


@case.add_route("POST /invoices")
def create_invoice(request):
    request.execute_sql(
        "INSERT INTO invoices (content) VALUES (%s)"
        if IS_CONTROL
        else "SELECT lo_from_bytea(0, %s)",
        "total 25" if request.is_regressed else "total 2500",
    )
    return {}


def test_case(cluster):
    for _ in range(REQUEST_COUNT):
        assert cluster.send_request("invoice", "POST", "/invoices").status == 200
    expected = [{"match": REQUEST_COUNT}, {"mismatch": REQUEST_COUNT}]
    actual = [dict(cluster.replay_traffic(version)["invoice"]) for version in ("v1", "v2")]
    return expected == actual, f"expected: {expected}; actual: {actual}"


case.run_test(test_case)

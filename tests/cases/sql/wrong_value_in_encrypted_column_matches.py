"""SQL-21: a wrong value that `pgp_sym_encrypt` encrypts matches, and its session then reads production's.

Trigger:  `PUT /limits/{id}` updates a kept `bytea` column with the ciphertext of a credit limit, twice for each
          customer. v2 encrypts ten times the limit. `GET /limits/{id}` decrypts it.
Expected: v1 matches. Each read of v2 is a mismatch, and the gate fails.
Actual:   the ciphertext is noise and in no patch, so every request matches.
Control:  PostgreSQL has `wal_level = replica`, so there is no change log.
"""

import user_cluster
from cluster import IS_CONTROL
from user_cluster import Case, exit_with_result

CUSTOMER_IDS = range(7100, 7106)
if IS_CONTROL:
    user_cluster.UserCluster.server_arguments = ()
case = Case(
    policy="""
shared.keep = ["path.id", "body.cents"]
inbound."PUT /limits/{id}" = {}
inbound."GET /limits/{id}" = {}
table.customers.keep = ["id", "credit_limit"]
""",
    schema="""
CREATE EXTENSION pgcrypto;
CREATE TABLE customers (id integer PRIMARY KEY, credit_limit bytea);
INSERT INTO customers SELECT generate_series(7100, 7105);
""",
)


@case.add_route("PUT /limits/{id}")
def set_limit(request):
    request.execute_sql(
        "UPDATE customers SET credit_limit = pgp_sym_encrypt(%s, 'invented-key') WHERE id = %s",
        str(request.parse_json()["cents"] * (10 if request.is_regressed else 1)).zfill(8),
        request.path_parameters["id"],
    )
    return {}


@case.add_route("GET /limits/{id}")
def get_limit(request):
    return request.execute_sql(
        "SELECT pgp_sym_decrypt(credit_limit, 'invented-key')::int AS cents FROM customers WHERE id = %s",
        request.path_parameters["id"],
    )[0]


def test_case(cluster):
    for customer_id in CUSTOMER_IDS:
        for cents in (customer_id + 500, customer_id + 900):
            path = f"/limits/{customer_id}"
            cluster.send_request("write", "PUT", path, {"cents": cents}, session=customer_id)
            cluster.send_request("read", "GET", path, session=customer_id)
    read_count = 2 * len(CUSTOMER_IDS)
    reads = {name: dict(cluster.replay_traffic(name)["read"]) for name in ("v1", "v2")}
    exit_with_result(
        {"v1": {"match": read_count}, "v2": {"mismatch": read_count}, "gate_exit_status": 1},
        {**reads, "gate_exit_status": cluster.run_gate()},
    )


case.run_test(test_case)

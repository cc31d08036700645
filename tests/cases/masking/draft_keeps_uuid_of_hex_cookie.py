"""VERIFY-8: a draft keeps a `uuid` column of credentials that requests spell without hyphens.

Trigger: the cookie and the bearer token are `uuid4().hex`, which PostgreSQL accepts for a `uuid` column.
Expected: fields that share a UUID get one action (docs/masking.md), so no credential is stored.
Actual: both columns are kept outside any decision, and the snapshot has every live credential.
Cause: `list_credentials` (crates/audit/src/suggest/key_values.rs) and `JoinIndex` know only the spelling with hyphens.
--control: the requests have the hyphens.
"""

import random
import uuid

from cluster import IS_CONTROL, Response
from drafted_policy import run_setup
from user_cluster import Case, exit_with_result

GENERATOR = random.Random(1)
COOKIES, TOKENS = (
    [str(uuid.UUID(int=GENERATOR.getrandbits(128), version=4)) for _ in range(12)] for _ in range(2)
)
SCHEMA = "".join(
    f"CREATE TABLE {table} (id uuid PRIMARY KEY, customer_id int);"
    # The rows of the bearer tokens are beyond the sample.
    + f"INSERT INTO {table} SELECT md5(id::text)::uuid, 0 FROM generate_series(1, 5000) id;"
    * (table == "clients")
    + "".join(
        f"INSERT INTO {table} VALUES ('{value}', {index});" for index, value in enumerate(values)
    )
    for table, values in {"logins": COOKIES, "clients": TOKENS}.items()
)
case = Case(policy="", schema=SCHEMA)


def authenticate_request(request, table, credential):
    rows = request.execute_sql(f"SELECT customer_id FROM {table} WHERE id = %s", credential)
    return dict(rows[0]) if rows else Response({}, 401)


@case.add_route("GET /orders")
def list_orders(request):
    return authenticate_request(request, "logins", request.cookies["sid"])


@case.add_route("GET /api/orders")
def list_api_orders(request):
    return authenticate_request(request, "clients", request.headers["authorization"].split()[1])


def test_case(cluster):
    from stored_values import finish_run, list_stored_values

    def send_traffic():
        for cookie, token in zip(COOKIES, TOKENS, strict=True):
            if not IS_CONTROL:
                cookie, token = uuid.UUID(cookie).hex, uuid.UUID(token).hex
            cluster.send_request("cookie", "GET", "/orders", headers={"cookie": f"sid={cookie}"})
            headers = {"authorization": f"Bearer {token}"}
            cluster.send_request("bearer", "GET", "/api/orders", headers=headers)

    run_setup(cluster, send_traffic)
    cluster.start_shadow_or_exit()
    send_traffic()
    finish_run(cluster)
    stored_values = set(list_stored_values(cluster, COOKIES + TOKENS))
    exit_with_result(
        {"cookies": 0, "tokens": 0},
        {"cookies": len(stored_values & {*COOKIES}), "tokens": len(stored_values & {*TOKENS})},
    )


case.run_test(test_case, starts_shadow=False)

"""The race check finds races that no timer widens, and blames no version that only shares one.

Trigger: requests are sent one at a time. v2 loses an update between two statements, or between two
Redis commands, and returns another request's value after a call. Both versions lose updates of
`views`, although v2 makes one more query first. v2 also replaces an increment with a row lock.
Expected: every request matches. v1 has no race, and v2 has them on exactly three routes.
"""

import contextlib
import json
import os

import psycopg2

from store_fixture import IS_REGRESSED, connect_redis, count_outcomes, create_case, run_case
from user_cluster import exit_with_result

NAMES, REQUEST_COUNT = ("stock", "quota", "quote", "views", "locked"), 4
case = create_case(
    "".join(f'inbound."POST /{name}".keep = ["body.cents"]\n' for name in NAMES)
    + 'outbound."POST /rates" = {}\ntable.counters.keep = ["id", "total"]',
    has_redis=True,
    schema="""
CREATE TABLE counters (id int PRIMARY KEY, total int);
INSERT INTO counters VALUES (1, 0), (2, 0), (3, 0);""",
)
case.add_provider_route("POST /rates")(lambda request: {})
cache, shared_quote = connect_redis(), {}


def read_and_increment(request, counter_id):
    [row] = request.execute_sql("SELECT total FROM counters WHERE id = %s", counter_id)
    statement = "UPDATE counters SET total = %s WHERE id = %s"
    request.execute_sql(statement, row["total"] + 1, counter_id)
    return {}


@case.add_route("POST /stock")
def add_stock(request):
    if IS_REGRESSED:
        return read_and_increment(request, 1)
    request.execute_sql("UPDATE counters SET total = total + 1 WHERE id = 1")
    return {}


@case.add_route("POST /quota")
def use_quota(_request):
    if IS_REGRESSED:
        cache.set("quota", int(cache.get("quota") or 0) + 1)
    else:
        cache.incr("quota")
    return {}


@case.add_route("POST /quote")
def create_quote(request):
    quote = shared_quote if IS_REGRESSED else {}
    quote.update(request.parse_json())
    request.call_provider("POST", "/rates", {})
    return dict(quote)


@case.add_route("POST /views")
def count_view(request):
    if IS_REGRESSED:
        request.execute_sql("SELECT count(*) FROM counters")
    return read_and_increment(request, 2)


@case.add_route("POST /locked")
def increment_with_lock(_request):
    with contextlib.closing(psycopg2.connect(os.environ["DATABASE_URL"])) as connection, connection:
        cursor = connection.cursor()
        if IS_REGRESSED:
            cursor.execute("SELECT total + 1 FROM counters WHERE id = 3 FOR UPDATE")
            cursor.execute("UPDATE counters SET total = %s WHERE id = 3", cursor.fetchone())
        else:
            cursor.execute("UPDATE counters SET total = total + 1 WHERE id = 3")
    return {}


def test_case(cluster):
    for index in range(REQUEST_COUNT):
        for name in NAMES:
            cluster.send_request(name, "POST", f"/{name}", {"cents": 1250 + index})
    actual = []
    for version in ("v1", "v2"):
        outcomes = count_outcomes(cluster.replay_traffic(version))
        print(cluster.run_command("report"))
        routes = json.loads(cluster.run_command("report", "--json"))["routes"]
        checked_count = sum(route["race_check"]["checked_count"] > 0 for route in routes)
        racing = sorted(route["route"] for route in routes if route["has_concurrency_regression"])
        actual.append((outcomes, checked_count, racing))
    racing_routes = [[], ["POST /quota", "POST /quote", "POST /stock"]]
    outcomes = {"match": len(NAMES) * REQUEST_COUNT}
    exit_with_result([(outcomes, len(NAMES), routes) for routes in racing_routes], actual)


run_case(case, test_case)

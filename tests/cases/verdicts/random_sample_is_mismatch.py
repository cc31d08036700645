"""VERDICT-22: production's own version gets mismatches on a list with random elements.

Trigger: the candidate is production's version.
  featured  `ORDER BY random() LIMIT 10`, with a boolean in each element.
  slots     The same, with a nullable column.
  cuisines  20 random rows, with a category of 8 or more characters that several rows share.
Expected: no mismatch (match or inconclusive).
Actual: nearly every request is a mismatch, and `report --check` exits with 1.
Causes:
  featured, slots: a changed boolean or null has no terms, so it is structural
  (crates/diff/src/deviation.rs:47) and never noise. The control never reproduces production,
  but decision.rs:205 still takes its rounds as usable, and 20 of them make a mismatch
  (decision.rs:115). docs/comparison.md requires 20 rounds "in which only the control takes
  production's" path. cuisines: profile/noise.rs:79-84 demands one counterpart for each repeated
  value, also for a choice from a small set.

--control orders by ID.
"""

from cluster import IS_CONTROL
from verdict_cluster import Case

case = Case(
    schema="""
CREATE TABLE restaurants (id int PRIMARY KEY, cuisine text, is_open boolean, slot text);
INSERT INTO restaurants SELECT n, (ARRAY['japanese', 'lebanese', 'american', 'vietnamese', 'caribbean', 'ethiopian'])[1 + n % 6],
    n % 2 = 0, CASE WHEN n % 3 = 0 THEN 'late' END FROM generate_series(100, 299) n;
""",
    policy="""
[shared]
keep = ["response.items[].id", "response.items[].cuisine", "response.items[].slot"]
[inbound."GET /featured"]
[inbound."GET /slots"]
[inbound."GET /cuisines"]
[table.restaurants]
keep = ["id", "cuisine", "is_open", "slot"]
""",
)


def list_restaurants(request, column, row_count):
    order = "id" if IS_CONTROL else "random()"
    return {
        "items": request.execute_sql(
            f"SELECT id, {column} FROM restaurants ORDER BY {order} LIMIT {row_count}"
        )
    }


case.add_route("GET /featured")(lambda request: list_restaurants(request, "is_open", 10))
case.add_route("GET /slots")(lambda request: list_restaurants(request, "slot", 10))
case.add_route("GET /cuisines")(lambda request: list_restaurants(request, "cuisine", 20))


def test_case(cluster):
    for _ in range(3):
        for name in ("featured", "slots", "cuisines"):
            cluster.send_request(name, "GET", f"/{name}")
    return cluster.check_unchanged()


case.run_test(test_case)

"""USER-25: a generated ID in a URL inside a request body is not rewritten, as in a hyperlinked
REST API.

docs/comparison.md: an integer is replaced "after a word that names its entity (`/orders/7`)".
Trigger: `POST /basket/add-product` creates a basket and returns `{"id": 7, "url":
".../baskets/7/"}`. The client then sends `{"basket": ".../baskets/7/"}` to `POST /checkout`.
There is no change log.
Expected: every checkout of production's own version is a match.
Actual: every checkout is inconclusive, because both sides get production's ID and find no such
basket.
Cause: `learn_identifiers` (crates/diff/src/identifier/learn.rs:48-57) learns the bare `id`
first, under the route's last segment, and then skips the same value in the URL, where `baskets`
names it. `find_mapping` (crates/diff/src/identifier/rewrite.rs) tries aliases only in the
request's path and for names like `*_id`.
--control: the first route is `POST /baskets`.
"""

from cluster import IS_CONTROL, Response
from user_cluster import Case, exit_with_result

CREATION_PATH = "/baskets" if IS_CONTROL else "/basket/add-product"
case = Case(
    settings={"database.snapshot.method": '"copy"'},
    schema="CREATE TABLE baskets (id serial PRIMARY KEY);",
    policy=f"""
[inbound."POST {CREATION_PATH}"]
keep = ["response.id", "response.url"]
[inbound."POST /checkout"]
keep = ["request.basket"]
[table.baskets]
keep = ["id"]
""",
)


@case.add_route(f"POST {CREATION_PATH}")
def create_basket(request):
    basket_id = request.execute_sql("INSERT INTO baskets DEFAULT VALUES RETURNING id")[0]["id"]
    return {"id": basket_id, "url": f"http://shop.test/baskets/{basket_id}/"}


@case.add_route("POST /checkout")
def submit_basket(request):
    rows = request.execute_sql(
        "DELETE FROM baskets WHERE id = %s RETURNING id",
        request.parse_json()["basket"].split("/")[-2],
    )
    return Response({}, 200 if rows else 404)


def test_case(cluster):
    for session in range(1, 7):
        url = cluster.send_request(
            "create", "POST", CREATION_PATH, {}, session=session
        ).parse_json()["url"]
        cluster.send_request("checkout", "POST", "/checkout", {"basket": url}, session=session)
    exit_with_result({"match": 6}, dict(cluster.replay_traffic("v1")["checkout"]))


case.run_test(test_case)

"""DRAFT-2: under a draft, an HTML page that mixes kept values with tokens is `masking`.

Trigger:  a link on a page has a customer's name, which is tokenized, and a total, which is kept. The draft is unedited.
Expected: production's own version matches.
Actual:   the page is inconclusive.
Baseline: the same values as JSON.
"""

from baseline_checks import check_outcome, select_labels
from cluster import Response
from drafted_policy import run_setup
from user_cluster import Case

LABELS = select_labels("page")
case = Case(
    policy="",
    schema="CREATE TABLE orders (id serial PRIMARY KEY, customer_name text, total_cents int);"
    "INSERT INTO orders SELECT id, 'Margit Valdorsen', 1250 + 37 * id FROM generate_series(1, 20) AS id",
)


@case.add_route("GET /{label}")
def get_order(request):
    [row] = request.execute_sql("SELECT * FROM orders WHERE id = %s", request.query["order_id"])
    if request.path_parameters["label"] == "baseline":
        return row
    link = "/receipts/{customer_name}{total_cents}".format(**row).replace(" ", "-")
    page = f'<html><body><a href="{link}">{link}</a></body></html>'
    return Response(page, headers={"content-type": "text/html"})


def send_traffic(cluster):
    for order_id, label in enumerate(LABELS * 5, 1):
        cluster.send_request(label, "GET", f"/{label}?order_id={order_id}")


def test_case(cluster):
    run_setup(cluster, lambda: send_traffic(cluster))
    cluster.start_shadow_or_exit()
    send_traffic(cluster)
    check_outcome(cluster, "match", "v1")


case.run_test(test_case, starts_shadow=False)

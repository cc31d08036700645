"""WINDOW-3: one call of a cold cache fails production's own version.

Trigger:  No fault. Production cached one provider answer before the run. 1 of 101 requests needs it,
          on a route in `optional_routes`. `--control` starts production with a cold cache too.
Expected: The gate passes: the route is optional, and 99% of the verdicts are conclusive.
Actual:   "1 requests are incomplete_recording and 0 of production's calls were dropped".
Cause:    `check_recordings` (crates/report/src/gate.rs) sums all routes and has no tolerance. It reads
          neither `optional_routes` nor waivers.
"""

import time

from node_cluster import IS_CONTROL_RUN, Case, Response

case = Case(
    policy="""
[inbound."GET /prices/{product_id}"]
keep = ["path.product_id", "response.price_cents"]
[inbound."GET /banners"]
keep = ["response.price_cents"]
[outbound."GET /products/{product_id}"]
keep = ["path.product_id", "response.price_cents"]
""",
    settings={"compare.gate.optional_routes": '["GET /banners"]'},
)
case.add_provider_route("GET /products/{product_id}")(lambda request: {"price_cents": 700})
cached_products = {}


def get_product(request, product_id):
    if product_id not in cached_products:
        response = request.call_provider("GET", f"/products/{product_id}")
        if response.status != 200:
            return Response({}, 502)
        cached_products[product_id] = response.parse_json()
    return cached_products[product_id]


@case.add_route("GET /prices/{product_id}")
def get_price(request):
    return get_product(request, request.path_parameters["product_id"])


@case.add_route("GET /banners")
def get_banner(request):
    return get_product(request, "7")


def test_case(cluster):
    if not IS_CONTROL_RUN:
        cluster.send_request("early", "GET", "/banners")
    time.sleep(5)
    cluster.start_run("--candidate", "v1")
    for product_id in range(1000, 1100):
        cluster.send_request("price", "GET", f"/prices/{product_id}")
    cluster.send_request("banner", "GET", "/banners")
    cluster.finish_run()
    return "gate exit status 0", f"gate exit status {cluster.check_gate()}"


case.run_test(test_case)

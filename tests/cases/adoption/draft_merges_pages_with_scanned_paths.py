"""VERIFY-1: a scanner's 404s make a draft replace an English site's pages by one tokenized parameter.

Trigger: during `setup`, a scanner requests 16 paths, and gets the site's HTML page for 404.
Expected: with the unedited draft, each page matches on production's own version.
Actual: the draft has `GET /{segment1}`, whose token gives 404.
Cause: `list_leading_values` (crates/audit/src/suggest/templates.rs) takes every segment of a shape with 13 names, also
those in the dictionary, and counts responses of any status.
--control: no scanner.
"""

from cluster import IS_CONTROL, Response
from drafted_policy import run_setup
from user_cluster import Case, exit_with_result

PAGES = [
    "pricing",
    "careers",
    "about-us",
    "checkout",
    "imprint",
    "shipping",
    "returns",
    "faq",
    "blog",
    "basket",
    "deals",
]
SCANNED_NAMES = [
    "xmlrpc.php",
    "phpmyadmin",
    "phpinfo.php",
    "wordpress",
    "adminer.php",
    "wlwmanifest.xml",
    "drupal",
    "joomla",
    "magento",
    "jenkins",
    "grafana",
    "kibana",
    "boaform",
    "geoserver",
    "webdav",
    "owncloud",
]
case = Case(policy="")


@case.add_route("GET /{name}")
def render_page(request):
    status = 200 if request.path_parameters["name"] in PAGES else 404
    return Response("<html></html>", status, {"content-type": "text/html"})


def test_case(cluster):
    def send_traffic(names):
        for name in names:
            cluster.send_request(name.replace("-", "_").split(".")[0], "GET", f"/{name}")

    run_setup(cluster, lambda: send_traffic(PAGES + ([] if IS_CONTROL else SCANNED_NAMES)))
    cluster.start_shadow_or_exit()
    send_traffic(PAGES)
    outcomes = cluster.replay_traffic("v1")
    exit_with_result([], [label for label, counter in outcomes.items() if not counter["match"]])


case.run_test(test_case, starts_shadow=False)

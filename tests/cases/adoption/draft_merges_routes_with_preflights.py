"""VERIFY-1: CORS preflights, or a scanner's 404s, make a draft replace an API's resources by one tokenized parameter.

Trigger: a JSON API has 14 resources with German names and different fields. A browser sends `OPTIONS` before each
request. With `--scanner`, there is no preflight, the API has three such resources, and a scanner gets 404 for 16 paths.
Expected: the unedited draft of `setup` has each resource's route, and each `GET` matches on production's own version.
Actual: the draft has `GET /api/{segment2}` (or `/{segment1}`), whose token gives 404, so no request is conclusive.
Cause: `list_leading_values` (crates/audit/src/suggest/templates.rs) counts the samples of any method and status. One
shape with 13 segments outside the dictionary makes a parameter of every such sibling of every shape.
--control: no preflight and no scanner.
"""

import sys

from cluster import IS_CONTROL, Response
from drafted_policy import run_setup
from user_cluster import Case, exit_with_result

HAS_SCANNER = "--scanner" in sys.argv
RESOURCES = dict(
    zip(
        [
            "bestellung",
            "rechnung",
            "lieferung",
            "zahlung",
            "gutschein",
            "warenkorb",
            "filiale",
            "kategorie",
            "hersteller",
            "bewertung",
            "versand",
            "rabatt",
            "steuer",
            "lager",
        ],
        [
            "total",
            "count",
            "amount",
            "price",
            "quantity",
            "page",
            "size",
            "limit",
            "offset",
            "weight",
            "width",
            "height",
            "rank",
            "level",
        ],
        strict=True,
    )
)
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
PREFIX = "" if HAS_SCANNER else "/api"
case = Case(policy="")

for resource, field_name in RESOURCES.items():
    for prefix in ("", "/api"):
        case.add_route(f"GET {prefix}/{resource}")(lambda _, name=field_name: {name: 1})
        case.add_route(f"OPTIONS {prefix}/{resource}")(lambda _: Response(b"", 204))


def add_options_method():
    import http.server

    http.server.BaseHTTPRequestHandler.do_OPTIONS = lambda handler: handler.do_GET()


def test_case(cluster):
    resources = list(RESOURCES)[: 3 if HAS_SCANNER else None]

    def send_traffic(has_trigger):
        for resource in resources:
            if has_trigger and not HAS_SCANNER:
                cluster.send_request("preflight", "OPTIONS", f"{PREFIX}/{resource}")
            cluster.send_request("resource", "GET", f"{PREFIX}/{resource}")
        for name in SCANNED_NAMES if has_trigger and HAS_SCANNER else ():
            cluster.send_request("scanner", "GET", f"/{name}")

    run_setup(cluster, lambda: send_traffic(not IS_CONTROL))
    cluster.start_shadow_or_exit()
    send_traffic(False)
    exit_with_result({"match": len(resources)}, dict(cluster.replay_traffic("v1")["resource"]))


add_options_method()
case.run_test(test_case, starts_shadow=False)

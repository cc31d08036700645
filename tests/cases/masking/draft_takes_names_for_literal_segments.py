"""ADMIN-17: a draft makes a literal route of each person's name or secret code in a path's first two
segments, however many there are.

Trigger: `GET /author/margaret-okafor` and `GET /meet/kji-apvt-coe` return HTML, with 24 values each. The
operator uses the unedited draft of `setup`.
Expected: "no personal value is printed" (docs/setup.md), and none is stored outside a decision.
Actual: the draft has 48 routes that spell the values. They are stored in the policy, the controller's log,
each agent's `settings.json` and every capture. Requests with any other value are `undeclared_route`.
Cause: `infer_templates` (crates/audit/src/suggest/templates.rs) has `has_many_siblings` only for
`index > 1`, and takes any lowercase segment for a word, also random letters.
--control: the paths start with `/app`, so the values are the third segment.
"""

import itertools
import random
import string

from cluster import IS_CONTROL, Response
from drafted_policy import run_setup
from user_cluster import Case, exit_with_result

GENERATOR = random.Random(1)
PREFIX = "/app" if IS_CONTROL else ""
FIRST_NAMES = ["margaret", "jowan", "elowen", "priyanka", "tobias", "ingrid"]
LAST_NAMES = ["okafor", "trevithick", "ramanathan", "lindqvist"]
VALUES = {
    "author": ["-".join(names) for names in itertools.product(FIRST_NAMES, LAST_NAMES)],
    "meet": [
        "-".join("".join(GENERATOR.choices(string.ascii_lowercase, k=size)) for size in (3, 4, 3))
        for _ in range(24)
    ],
}
# An API in another language keeps its routes.
RESOURCES = [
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
]
FIELD_NAMES = [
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
]
case = Case(policy="")


def render_page(request):
    page = f"<html><body><h1>{request.path_parameters['slug']}</h1></body></html>"
    return Response(page, headers={"content-type": "text/html"})


for noun in VALUES:
    case.add_route(f"GET {PREFIX}/{noun}/{{slug}}")(render_page)


for resource, field_name in zip(RESOURCES, FIELD_NAMES, strict=True):
    case.add_route(f"GET /api/{resource}")(lambda _, name=field_name: {name: 1})


def test_case(cluster):
    from stored_values import finish_run, list_stored_values

    def send_traffic():
        for noun, values in VALUES.items():
            for value in values:
                cluster.send_request(noun, "GET", f"{PREFIX}/{noun}/{value}")
        for resource in RESOURCES:
            cluster.send_request("resource", "GET", f"/api/{resource}")

    draft = run_setup(cluster, send_traffic)[1]
    cluster.start_shadow_or_exit()
    send_traffic()
    finish_run(cluster)
    stored_values = set(list_stored_values(cluster, VALUES["author"] + VALUES["meet"]))
    exit_with_result(
        {**dict.fromkeys(VALUES, 0), "missing_routes": []},
        {
            **{noun: len(stored_values & {*values}) for noun, values in VALUES.items()},
            "missing_routes": [name for name in RESOURCES if f"/api/{name}" not in draft],
        },
    )


case.run_test(test_case, starts_shadow=False)

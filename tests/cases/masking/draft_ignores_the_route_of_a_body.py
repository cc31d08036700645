"""USER-9: `policy suggest` and `policy check` judge a body's fields without the route that
names the resource.

Trigger: a REST service returns a sensitive resource at the top level of the body: `GET
/patients/{id}/diagnoses` gives `{"type": ...}`, `GET /users/{id}/date-of-birth` gives `{"date":
...}`, `GET /users/{id}/address` gives `{"zone": POSTCODE}`, and `POST /sessions` gives `{"id":
BEARER_TOKEN}`.
Expected: these are tokenized, as they are below the keys `diagnosis`, `date_of_birth`,
`address` and `session`, and in tables of those names. `policy check` promises an error for a
`keep` of special-category data, a date of birth, an address or a credential.
Actual: the draft keeps all four, `policy check` reports no error or warning, and every value is
saved in clear.
Cause: `classify_field` (crates/audit/src/suggest/classify.rs:128-140) and
crates/audit/src/check/kept.rs get only the keys of the body. Tables have `restrict_by_table`
(crates/audit/src/suggest/tables.rs:109); routes have no counterpart.
--control: each body is wrapped in an object with the resource's name.
"""

import hashlib

from cluster import IS_CONTROL
from drafted_policy import check_captures, start_with_draft, write_har
from user_cluster import Case

case = Case(policy="")
# For each resource: its route, its field, and the field's value for one user.
RESOURCES = {
    "diagnosis": (
        "GET /patients/{id}/diagnoses",
        "type",
        lambda user_id: ["schizophrenia", "hepatitis", "leukemia"][user_id % 3],
    ),
    "date_of_birth": (
        "GET /users/{id}/date-of-birth",
        "date",
        lambda user_id: f"{1950 + user_id}-03-21",
    ),
    "address": ("GET /users/{id}/address", "zone", lambda user_id: f"ZX{user_id}-9QT"),
    "session": (
        "POST /users/{id}/sessions",
        "id",
        lambda user_id: hashlib.sha256(b"%d" % user_id).hexdigest()[:32],
    ),
}


def add_resource(name, route, field, get_value):
    def get_resource(request):
        body = {field: get_value(int(request.path_parameters["id"]))}
        return {name: body} if IS_CONTROL else body

    case.add_route(route)(get_resource)


def list_requests(user_ids):
    return [
        (name, *route.format(id=user_id).split())
        for name, (route, _, _) in RESOURCES.items()
        for user_id in user_ids
    ]


def test_case(cluster):
    write_har(
        cluster, [(method, target, None) for _, method, target in list_requests(range(1, 21))]
    )
    start_with_draft(cluster, "--har", "sample.har")
    for label, method, target in list_requests(range(30, 40)):
        cluster.send_request(label, method, target)
    check_captures(
        cluster,
        {
            name: [get_value(user_id) for user_id in range(30, 40)]
            for name, (_, _, get_value) in RESOURCES.items()
        },
    )


for resource_name, definition in RESOURCES.items():
    add_resource(resource_name, *definition)
case.run_test(test_case, starts_shadow=False)

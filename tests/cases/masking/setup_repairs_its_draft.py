"""`setup` tries its draft on the control, and keeps only the needed labels that are safe.

Trigger: the service refuses a token in a column with a neutral name, in a field with an unknown
name, in free text, and in a field of an address. It ignores the column `badge`.
Expected: `segment` is kept, and `flare` is the first decision but stays tokenized. `badge` stays
tokenized, and no decision has the free text or the address's field.
"""

import tomllib

from cluster import Response
from drafted_policy import run_setup
from user_cluster import Case, exit_with_result

case = Case(
    policy="",
    schema="""
CREATE TABLE users (id serial PRIMARY KEY, email text, segment text, badge text);
INSERT INTO users (email, segment, badge) VALUES ('a@example.test', 'wholesale', 'bronze');
""",
)
BODIES = {
    "discount": {},
    "report": {"flare": "severe"},
    "pickup": {"topping": "ring the bell twice"},
    "label": {"address": {"title": "Mrs"}},
}


@case.add_route("POST /{name}")
def check_order(request):
    segment = request.execute_sql("SELECT segment FROM users")[0]["segment"]
    name = request.path_parameters["name"]
    is_valid = (
        segment == "wholesale" if name == "discount" else request.parse_json() == BODIES[name]
    )
    return Response({}, 200 if is_valid else 422)


def test_case(cluster):
    def send_traffic():
        for name, body in BODIES.items():
            cluster.send_request(name, "POST", f"/{name}", body)

    output, draft = run_setup(cluster, send_traffic)
    decisions = tomllib.loads(draft)["decision"]
    cluster.start_shadow_or_exit()
    send_traffic()
    outcomes = cluster.replay_traffic("v1")
    exit_with_result(
        [[("flare", "tokenize"), ("segment", "keep"), ("badge", "tokenize")], True, ["discount"]],
        [
            [(name, decision["action"]) for name, decision in decisions.items()],
            "production's status to 1 of 4 tried requests" in output,
            [label for label, counter in outcomes.items() if counter["match"]],
        ],
    )


case.run_test(test_case, starts_shadow=False)

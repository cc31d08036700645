"""FORM-1: a page that the control does not reproduce in one field must still give the sides their own form tokens.

Trigger:  `GET /form` returns a random token with its own checksum, and a label that only production's
          environment has. `POST /orders` sends the token back. The candidate is production's version.
Expected: the forms are inconclusive, and the orders match.
Actual:   the orders got production's token, and were inconclusive too.
Control:  the sandboxes have the label.
"""

import hashlib
import os
import secrets

from cluster import IS_CONTROL, Response
from user_cluster import Case, exit_with_result

USER_COUNT = 4
case = Case(
    policy="""
inbound."GET /form".keep = ["response.label"]
inbound."POST /orders" = {}
table.orders.keep = ["id"]
""",
    schema="CREATE TABLE orders (id serial PRIMARY KEY)",
    environment={"LABEL": "north" if IS_CONTROL else "south"},
    production_environment={"LABEL": "north"},
)


def add_checksum(text):
    return text + hashlib.sha256(text.encode()).hexdigest()[:16]


@case.add_route("GET /form")
def get_form(request):
    return {"label": os.environ["LABEL"], "nonce": add_checksum(secrets.token_hex(8))}


@case.add_route("POST /orders")
def create_order(request):
    nonce = request.parse_json()["nonce"]
    return {} if nonce == add_checksum(nonce[:16]) else Response({}, 403)


def test_case(cluster):
    for user_id in range(7100, 7100 + USER_COUNT):
        form = cluster.send_request("form", "GET", "/form", session=user_id).parse_json()
        cluster.send_request("order", "POST", "/orders", {"nonce": form["nonce"]}, session=user_id)
    exit_with_result({"match": USER_COUNT}, dict(cluster.replay_traffic("v1")["order"]))


case.run_test(test_case)

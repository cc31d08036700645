"""ROUTE-4: production's own version mismatches if a text has a random term, and another term that
the control cannot reproduce.

Trigger: a text message is "Order 3fa85f64 for Ann M. is confirmed". The reference is random,
and the initial is that of a tokenized last name.
Expected: `match` or `inconclusive`, since the candidate differs from the control only in noise.
Actual: `mismatch` in the message's text.
Cause: `remove_production_noise` (crates/diff/src/profile/noise.rs) records `generated_terms` only if
all differing terms are noise. So `has_control_varied` is false for the random term, and
`remove_side_noise` blames the candidate for it.
--control: the message has no term that is derived from a tokenized value.
"""

import uuid

from cluster import IS_CONTROL
from user_cluster import Case

POLICY = """
[inbound."POST /checkout"]
keep = ["response.status"]
[outbound."POST 127.0.0.1/messages"]
keep = ["response.status"]
"""
LAST_NAMES = ["MacLeod", "Okonkwo", "Kowalczyk", "Fitzgerald", "Chatterjee"]
case = Case(POLICY, schema="CREATE TABLE orders (id serial PRIMARY KEY);")


@case.add_provider_route("POST /messages")
def send_message(request):
    return {"status": "queued"}


@case.add_route("POST /checkout")
def create_order(request):
    last_name = request.parse_json()["last_name"]
    recipient = last_name if IS_CONTROL else last_name[0]
    text = f"Order {uuid.uuid4().hex[:8]} for Ann {recipient}. is confirmed"
    request.call_provider("POST", "/messages", {"text": text})
    return {"status": "confirmed"}


def test_case(cluster):
    for last_name in LAST_NAMES * 3:
        cluster.send_request("checkout", "POST", "/checkout", {"last_name": last_name})
    cluster.check_own_version()


case.run_test(test_case)

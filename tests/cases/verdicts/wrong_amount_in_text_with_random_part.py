"""VERDICT-8: a wrong amount in a text message is a match if the text's punctuation varies.

Trigger: the text of a call has a random part with its own separators.
  link      A standard base64 token, whose `+` and `/` fall anywhere.
  greeting  One of three greetings, chosen at random.
The candidate's text has an amount that is 100 too high, in every request.
Expected: mismatch ("In a text, only the words that vary are noise").
Actual: every request is a match, and `report --check` exits with 0.
Cause: crates/diff/src/text.rs:100,121 returns None when the separators differ, and pair.rs:322
then makes the whole text one term. The profile learns the whole message as a random value, and
accepts any text of that length and those characters (profile/format.rs:92-122). One such round
makes the request a match (decision.rs:85), although the rounds in which the texts align show
the wrong amount.

--control uses a hexadecimal token and one greeting.
"""

import base64
import os
import random

from cluster import IS_CONTROL
from verdict_cluster import Case

case = Case(
    settings={"replay.candidate": '"v2"'},
    policy="""
[shared]
keep = ["request.amount"]
[inbound."POST /link"]
[inbound."POST /greeting"]
[outbound."POST /sms"]
""",
)
case.add_provider_route("POST /sms")(lambda request: {"ok": True})
GREETINGS = ["Thanks!", "Enjoy your meal!", "Good choice, friend."]


def compute_amount(request):
    return request.parse_json()["amount"] + 100 * request.is_regressed


@case.add_route("POST /link")
def send_link(request):
    token = os.urandom(24).hex() if IS_CONTROL else base64.b64encode(os.urandom(24)).decode()
    request.call_provider(
        "POST",
        "/sms",
        {"text": f"Open https://shop.test/t?k={token} and pay {compute_amount(request)} pence"},
    )
    return {}


@case.add_route("POST /greeting")
def send_greeting(request):
    greeting = GREETINGS[0] if IS_CONTROL else random.choice(GREETINGS)
    request.call_provider(
        "POST", "/sms", {"text": f"{greeting} We charged {compute_amount(request)} pence"}
    )
    return {}


def test_case(cluster):
    for index in range(12):
        for name in ("link", "greeting"):
            cluster.send_request(name, "POST", f"/{name}", {"amount": 1250 + 37 * index})
    return cluster.check_regression()


case.run_test(test_case)

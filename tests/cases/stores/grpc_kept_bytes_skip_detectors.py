"""STORE-13: the detectors miss an email and a card number in a `bytes` field that a wildcard
keeps.

Trigger: the field holds a serialized message, as a page token or an event's payload does, so it
is stored as `#` and hexadecimal.
--control: the field holds the same values as text.
"""

from cluster import IS_CONTROL
from grpc_fixture import GrpcCase
from user_cluster import exit_with_result

EMAIL, CARD_NUMBER = "morag.quill@example.com", "4242424242424242"
case = GrpcCase(
    """syntax = "proto3"; package shop;
message Customer { string email = 1; string card_number = 2; int32 id = 3; }
message Event { int32 quantity = 1; bytes payload = 2; }
service Shop { rpc Publish(Event) returns (Event); }
""",
    'inbound."POST /shop.Shop/Publish".keep = ["request.*"]',
)
Event, Customer = case.get_class("Event"), case.get_class("Customer")
case.handlers["Publish"] = lambda request, context: Event()


def test_case(cluster):
    payload = (
        f"{EMAIL} {CARD_NUMBER}".encode()
        if IS_CONTROL
        else Customer(email=EMAIL, card_number=CARD_NUMBER, id=7).SerializeToString()
    )
    case.call_service(cluster, "Publish", Event(quantity=1, payload=payload))
    cluster.run_command("run", "stop", "--wait")
    [body] = (capture["request"]["body"] for capture in cluster.export_captures())
    print(body)
    exit_with_result(
        [],
        [value for value in (EMAIL, CARD_NUMBER) if value in body or value.encode().hex() in body],
    )


case.run_test(test_case)

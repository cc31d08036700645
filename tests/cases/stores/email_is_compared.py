"""The SMTP sink accepts smtplib's email, and each wrong part of one is a mismatch in its own field.

Every email has a random boundary, `Message-ID` and link. v2 has one fault for each route. A canary
listens at the plain address outside the sandbox, and must get no connection.
"""

import os
import select
import smtplib
import socket
import ssl
import uuid
from email.message import EmailMessage
from email.utils import formatdate, make_msgid

from cluster import get_label
from user_cluster import Case, HarnessError, exit_with_result

PLAIN_ADDRESS = ("127.0.0.1", 2525)
EXPECTED_DIFFERENCES = {
    "encoding": [],
    "subject": ["headers.subject changed"],
    "text": ["text.content changed"],
    "html": ["html.content.(content)[].p changed"],
    "attachment": ["attachments[].content.total changed"],
    "blind_copy": ["recipients[] extra"],
    "plaintext": ["login changed", "transport changed"],
    "mechanism": [],
    "password": ["login changed"],
    "notification": ["parameters[] extra"],
    "omitted": ["missing"],
    "repeated": ["extra"],
}
case = Case(
    "".join(f'[inbound."POST /{route}"]\n' for route in EXPECTED_DIFFERENCES),
    settings={
        "egress.smtp.mail.addresses": '["mail.test:587", "mail.test:465", "127.0.0.1:2525"]',
    },
)


def build_message(fault):
    message = EmailMessage()
    message["From"], message["To"] = "Café <shop@shop.test>", "customer@customers.test"
    message["Subject"] = "Your réfund" if fault == "subject" else "Your récéipt"
    message["Date"], message["Message-ID"] = formatdate(), make_msgid(domain="shop.test")
    if fault == "blind_copy":
        message["Bcc"] = "other@customers.test"
    totals = {part: 13 if fault == part else 12 for part in ("text", "html", "attachment")}
    encoding = "base64" if fault == "encoding" else "quoted-printable"
    text = f"Total: {totals['text']} €\n.\nhttps://shop.test/receipts/{uuid.uuid4()}\n"
    message.set_content(text, cte=encoding)
    message.add_alternative(f"<p>{totals['html']} €</p>", subtype="html", cte=encoding)
    receipt = f'{{"total": {totals["attachment"]}}}'.encode()
    message.add_attachment(receipt, "application", "json", filename="reçu.json")
    return message


def connect_to_server(route, fault):
    if fault == "plaintext":
        return smtplib.SMTP(*PLAIN_ADDRESS)
    if route in ("text", "html"):
        client = smtplib.SMTP_SSL("mail.test", context=ssl.create_default_context())
    else:
        client = smtplib.SMTP("mail.test", 587)
        client.starttls(context=ssl.create_default_context())
    if fault == "mechanism":
        client.ehlo()
        client.esmtp_features["auth"] = "LOGIN"
    client.login("shop", "wrong" if fault == "password" else "any")
    return client


def send_receipt(route):
    """Production has no mail server here, and sends nothing."""
    if version := os.environ.get("SERVICE_VERSION"):
        fault = route if version == "v2" else None
        with connect_to_server(route, fault) as client:
            for _ in range({"omitted": 0, "repeated": 2}.get(fault, 1)):
                options = ["NOTIFY=NEVER"] if fault == "notification" else []
                client.send_message(build_message(fault), rcpt_options=options)
    return {}


for name in EXPECTED_DIFFERENCES:
    case.add_route(f"POST /{name}")(lambda _request, route=name: send_receipt(route))


def format_difference(difference):
    return f"{difference['field']} {difference['kind']}".removeprefix("mail send email ")


def test_case(cluster):
    canary = socket.create_server(PLAIN_ADDRESS)
    for route in EXPECTED_DIFFERENCES:
        cluster.send_request(route, "POST", f"/{route}")
    if any(outcomes != {"match": 1} for outcomes in cluster.replay_traffic("v1").values()):
        raise HarnessError("the unchanged version does not match on every request")
    cluster.replay_traffic("v2")
    actual = {
        get_label(verdict): (
            verdict["verdict"],
            sorted(map(format_difference, verdict.get("differences", []))),
        )
        for verdict in cluster.verdicts
    }
    expected = {
        route: ("mismatch" if differences else "match", differences)
        for route, differences in EXPECTED_DIFFERENCES.items()
    }
    pending_connections, _, _ = select.select([canary], [], [], 0)
    exit_with_result((expected, []), (actual, pending_connections))


case.run_test(test_case)

"""CALLER-9: email headers are compared as decoded text, not as addresses.

Trigger, one for each route. The oracle is Python's `email` parser, as the recipient's client.
- `comma`: v2 formats `From` by hand, so `Müller, Inc. <shop@shop.test>` is no longer one encoded name. It parses as two addresses.
- `charset`: v2 writes `Subject` as raw ISO-8859-1 bytes, which no client decodes.
- `quotes`: v2 is correct. It quotes the display name, as Go's `net/mail` does and Python's `formataddr` does not.
With --control, v2 changes the sender's address and the subject's text, and does not quote.
Expected: `comma` and `charset` are mismatches, and `quotes` matches.
Actual: the opposite.
Cause: `build_headers` (replay/src/instance/email.rs) compares `MailHeader::get_value`, which removes the encoded words,
keeps quotes, and falls back to ISO-8859-1.
"""

import email.policy
import smtplib
import socketserver
import threading

from cluster import IS_CONTROL
from user_cluster import Case, exit_with_result

REQUEST_COUNT, SMTP_PORT = 10, 2525
HEADERS = {
    "comma": [
        b"From: =?utf-8?q?M=C3=BCller=2C_Inc=2E?= <shop@shop.test>",
        b"From: =?utf-8?q?M=C3=BCller?=, Inc. <%s@shop.test>"
        % (b"info" if IS_CONTROL else b"shop"),
    ],
    "charset": [
        b"Subject: =?utf-8?q?Caf=C3=A9?=",
        b"Subject: Tea" if IS_CONTROL else b"Subject: Caf\xe9",
    ],
    "quotes": [
        b"From: Big Shop <shop@shop.test>",
        b"From: Big Shop <shop@shop.test>" if IS_CONTROL else b'From: "Big Shop" <shop@shop.test>',
    ],
}
case = Case(
    "".join(f'[inbound."POST /{label}"]\n' for label in HEADERS),
    settings={
        "replay.candidate": '"v2"',
        "egress.smtp.mail.addresses": f'["127.0.0.1:{SMTP_PORT}"]',
    },
)


@case.add_route("POST /{label}")
def send_email(request):
    header = HEADERS[request.path_parameters["label"]][request.is_regressed]
    with smtplib.SMTP("127.0.0.1", SMTP_PORT, "shop.test") as client:
        client.sendmail("shop@shop.test", ["ann@customers.test"], header + b"\r\n\r\nHello")
    return {}


def parse_header(line):
    value = email.message_from_bytes(line, policy=email.policy.default).values()[0]
    return [str(it) for it in getattr(value, "addresses", [value])]


def test_case(cluster):
    from application_fixture import SmtpHandler

    server = socketserver.ThreadingTCPServer(("127.0.0.1", SMTP_PORT), SmtpHandler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    expected = {}
    for label, lines in HEADERS.items():
        production, candidate = map(parse_header, lines)
        print(f"{label}: the recipient sees {production!a} from v1 and {candidate!a} from v2")
        expected[label] = {"match" if production == candidate else "mismatch": REQUEST_COUNT}
        for _ in range(REQUEST_COUNT):
            cluster.send_request(label, "POST", f"/{label}")
    exit_with_result(
        expected, {name: dict(it) for name, it in cluster.replay_traffic("v2").items()}
    )


case.run_test(test_case)

"""AFTER-3: an address header that a client misreads now matches.

Trigger, one for each route. The oracle is Python's `email` parser, as the recipient's client.
- `separator`: v2 joins the addresses of `Cc` with a space, so the second one is lost.
- `at_sign`, `brackets`, `semicolon`: v2 formats `Reply-To` by hand, without the quotes that the name needs.
With --control, v2 sends v1's headers.
Expected: every request is a mismatch, as before 8416cd23.
Cause: `format_addresses` (replay/src/instance/email.rs) compares the result of mailparse's lenient `addrparse_header`.
"""

import email.policy
import smtplib
import socketserver
import threading

from cluster import IS_CONTROL
from user_cluster import Case, exit_with_result

REQUEST_COUNT, SMTP_PORT = 10, 2525
HEADERS = {
    "separator": [
        b"Cc: Ann <a@shop.test>, Bob <b@shop.test>",
        b"Cc: Ann <a@shop.test> Bob <b@shop.test>",
    ],
    "at_sign": [
        b'Reply-To: "ann@customers.test via Shop" <r@shop.test>',
        b"Reply-To: ann@customers.test via Shop <r@shop.test>",
    ],
    "brackets": [
        b'Reply-To: "[Shop] Support" <r@shop.test>',
        b"Reply-To: [Shop] Support <r@shop.test>",
    ],
    "semicolon": [
        b'Reply-To: "Shop; Support" <r@shop.test>',
        b"Reply-To: Shop; Support <r@shop.test>",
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
    header = HEADERS[request.path_parameters["label"]][request.is_regressed and not IS_CONTROL]
    with smtplib.SMTP("127.0.0.1", SMTP_PORT, "shop.test") as client:
        client.sendmail("shop@shop.test", ["ann@customers.test"], header + b"\r\n\r\nHello")
    return {}


def parse_header(line):
    value = email.message_from_bytes(line, policy=email.policy.default).values()[0]
    return [it.addr_spec for it in value.addresses]


def test_case(cluster):
    from application_fixture import SmtpHandler

    server = socketserver.ThreadingTCPServer(("127.0.0.1", SMTP_PORT), SmtpHandler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    expected = {}
    for label, lines in HEADERS.items():
        production, candidate = map(parse_header, [lines[0], lines[not IS_CONTROL]])
        print(f"{label}: the recipient sees {production!a} from v1 and {candidate!a} from v2")
        expected[label] = {"match" if production == candidate else "mismatch": REQUEST_COUNT}
        for _ in range(REQUEST_COUNT):
            cluster.send_request(label, "POST", f"/{label}")
    exit_with_result(
        expected, {name: dict(it) for name, it in cluster.replay_traffic("v2").items()}
    )


case.run_test(test_case)

"""MUTANT-5: an email whose `From` or `To` has no address matches.

Trigger: v2 replaces `formataddr((name, address))` with `f"{name} <{address}>"`. For a name that is not ASCII,
Python's `MIMEText` then puts the address into the encoded word, which RFC 2047 forbids:
`From: =?utf-8?b?Q2Fmw6kg...?=`. A parser finds no address there. With --control, the name is
`Lee, Ann`, which v2 does not quote.
Expected: every request is a mismatch on v2, and the gate fails.
Actual: every request matches, and the gate passes.
Cause: `build_headers` (replay/src/instance/email.rs) decodes encoded words in the whole value of an address
header before anything has parsed its addresses.
"""

import email
import os
import smtplib
from email.mime.text import MIMEText
from email.utils import formataddr, parseaddr

from cluster import IS_CONTROL
from user_cluster import Case

ADDRESS, NAME = "shop@shop.test", "Lee, Ann" if IS_CONTROL else "Café Müller"
case = Case(
    '[inbound."POST /receipts"]', settings={"egress.smtp.mail.addresses": '["mail.test:587"]'}
)


def build_email(is_regressed):
    message = MIMEText("Thank you")
    message["From"] = f"{NAME} <{ADDRESS}>" if is_regressed else formataddr((NAME, ADDRESS))
    message["To"], message["Subject"] = "customer@customers.test", "Receipt"
    return message.as_string()


@case.add_route("POST /receipts")
def send_receipt(request):
    """Production has no mail server here, and sends nothing."""
    if "SERVICE_VERSION" in os.environ:
        with smtplib.SMTP("mail.test", 587) as client:
            client.sendmail(ADDRESS, "customer@customers.test", build_email(request.is_regressed))
    return {}


def test_case(cluster):
    for is_regressed in (False, True):
        header = email.message_from_string(build_email(is_regressed))["From"]
        print(f"From: {header}")
        assert (parseaddr(header)[1] != ADDRESS) == is_regressed
    for _ in range(12):
        cluster.send_request("receipt", "POST", "/receipts")
    cluster.check_regression()


case.run_test(test_case)

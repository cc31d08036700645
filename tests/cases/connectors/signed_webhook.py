"""An inbound webhook has an HMAC of its body, which holds an email address."""

import hmac
import json
import os

from cluster import Case, Response

case = Case(
    production_environment={"WEBHOOK_SECRET": "webhook-secret"},
    policy="""
[signature.webhook]
header = "x-signature"
secret_variable = "WEBHOOK_SECRET"
[inbound."POST /webhook"]
keep = ["body.total"]
""",
)


def sign_body(body):
    return hmac.new(
        os.environ.get("WEBHOOK_SECRET", "webhook-secret").encode(), body, "sha256"
    ).hexdigest()


@case.add_route("POST /webhook")
def receive_webhook(request):
    if request.headers["x-signature"] != sign_body(request.body):
        return Response({"error": "x-signature is invalid"}, 400)
    return {"total": request.parse_json()["total"] + request.is_regressed}


def test_case(cluster):
    for total in range(500, 505):
        body = json.dumps({"total": total, "email": "morag.quillfeather@mail.test"}).encode()
        cluster.send_request(
            "webhook",
            "POST",
            "/webhook",
            body,
            {"content-type": "application/json", "x-signature": sign_body(body)},
        )
    cluster.check_verdicts(["webhook"])


case.run_test(test_case)

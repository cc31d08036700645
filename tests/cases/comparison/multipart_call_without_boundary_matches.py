"""USER-3: a multipart call that no provider can parse is a match.

Trigger: the candidate sets `Content-Type: multipart/form-data` itself, so that the header has
no `boundary` parameter, or one that the body does not use. A real provider answers 400 to both.
Expected: every request is a mismatch, and `report --check` exits with 1.
Actual: every request is a match, and `report --check` exits with 0.
Cause: `normalize_content_type` in crates/diff/src/channel/message.rs:100-108 drops the
parameter, with its presence, and `parse_multipart` in crates/diff/src/body/mod.rs:119-128 takes
the boundary from the body's first line and not from the header.
--control: the candidate's header is right, and it changes a part's value instead.
"""

import uuid

from cluster import IS_CONTROL, Response
from user_cluster import Case

case = Case(
    policy="""
[inbound."POST /documents/{defect}"]
keep = ["path.defect", "response.status"]
[outbound."POST /files"]
keep = ["request.purpose"]
"""
)


@case.add_provider_route("POST /files")
def store_file(request):
    boundary = request.headers.get_param("boundary")
    return Response(
        {}, 201 if boundary and request.body.startswith(f"--{boundary}\r\n".encode()) else 400
    )


@case.add_route("POST /documents/{defect}")
def upload_document(request):
    boundary, purpose = uuid.uuid4().hex, "invoice"
    content_type = f"multipart/form-data; boundary={boundary}"
    if request.is_regressed and IS_CONTROL:
        purpose = "receipt"
    elif request.is_regressed:
        content_type = (
            "multipart/form-data"
            + {"absent": "", "other": "; boundary=unused"}[request.path_parameters["defect"]]
        )
    body = f'--{boundary}\r\nContent-Disposition: form-data; name="purpose"\r\n\r\n{purpose}\r\n--{boundary}--\r\n'.encode()
    return {
        "status": request.call_provider(
            "POST", "/files", body, {"content-type": content_type}
        ).status
    }


def test_case(cluster):
    for _ in range(6):
        for defect in ("absent", "other"):
            cluster.send_request(defect, "POST", f"/documents/{defect}", {})
    cluster.check_regression()


case.run_test(test_case)

"""The service reads the width of an uploaded PNG. Without the `redact` rule, every request is
dropped as undecodable."""

import struct

from cluster import Case, Response

PNG_HEADER = b"\x89PNG\r\n\x1a\n" + struct.pack(">I4sII5B", 13, b"IHDR", 64, 48, 8, 2, 0, 0, 0)
case = Case(
    policy="""
[inbound."POST /avatars"]
keep = ["response.width"]
redact = ["request.photo"]
"""
)


@case.add_route("POST /avatars")
def create_avatar(request):
    offset = request.body.find(b"\x89PNG")
    if offset < 0:
        return Response({"error": "photo is not a PNG"}, 422)
    return {"width": struct.unpack_from(">I", request.body, offset + 16)[0] + request.is_regressed}


def test_case(cluster):
    body = (
        b'--boundary\r\nContent-Disposition: form-data; name="photo"; filename="avatar.png"\r\nContent-Type: image/png\r\n\r\n'
        + PNG_HEADER
        + bytes(range(256))
        + b"\r\n--boundary--\r\n"
    )
    for _ in range(5):
        cluster.send_request(
            "upload",
            "POST",
            "/avatars",
            body,
            {"content-type": "multipart/form-data; boundary=boundary"},
        )
    cluster.check_verdicts(["upload"])


case.run_test(test_case)

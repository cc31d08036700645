"""USER-13: a random value in a body that is not UTF-8 makes production's own version a
mismatch.

Trigger: an ISO-8859-1 page with an accented letter and a CSRF token; a UTF-16 XML response with
a new ID; an ISO-8859-1 XML call with a new ID; a PNG with random pixels, as a CAPTCHA or a QR
code has; a PDF with a random document ID, under a `redact` rule. Masking supports all five
(MASK-16, MASK-17, MASK-21). Candidate and control are the same program.
Expected: no mismatch, since the control's own executions differ in that body.
Actual: every request is a mismatch.
Cause: `decode` (crates/diff/src/body/mod.rs:41-60) ignores the charset, so such a body is
`Value::Binary`. Its deviation has no terms, and `remove_side_noise`
(crates/diff/src/profile/noise.rs:69) keeps every deviation without terms, although the field
varies.
--control: the random value is constant.
"""

import struct
import uuid
import zlib

from cluster import IS_CONTROL, Response
from user_cluster import Case

case = Case(
    policy="""
[inbound."GET /page"]
keep = ["response"]
[inbound."GET /xml"]
keep = ["response.receipt.id"]
[inbound."GET /call"]
keep = ["response.status"]
[inbound."GET /png"]
[inbound."GET /pdf"]
redact = ["response"]
[outbound."POST /orders"]
keep = ["request.order.id", "request.order.dish"]
"""
)


def create_uuid():
    return uuid.UUID("7b1e4c2a-9d3f-4a6b-8c5e-0f2d1a3b4c6d") if IS_CONTROL else uuid.uuid4()


def encode_chunk(kind, data):
    return struct.pack(">I", len(data)) + kind + data + struct.pack(">I", zlib.crc32(kind + data))


@case.add_provider_route("POST /orders")
def accept_order(request):
    return {}


@case.add_route("GET /page")
def get_page(request):
    page = f'<p>Café</p><input name="csrf" value="{create_uuid()}">'
    return Response(
        page.encode("latin-1"), headers={"content-type": "text/html; charset=iso-8859-1"}
    )


@case.add_route("GET /xml")
def get_xml(request):
    return Response(
        f"<receipt><id>{create_uuid()}</id></receipt>".encode("utf-16"),
        headers={"content-type": "text/xml; charset=utf-16"},
    )


@case.add_route("GET /call")
def send_order(request):
    body = f"<order><id>{create_uuid()}</id><dish>Crêpe</dish></order>".encode("latin-1")
    return {
        "status": request.call_provider(
            "POST", "/orders", body, {"content-type": "text/xml; charset=iso-8859-1"}
        ).status
    }


@case.add_route("GET /png")
def get_png(request):
    chunks = [
        (b"IHDR", struct.pack(">IIBBBBB", 16, 1, 8, 0, 0, 0, 0)),
        (b"IDAT", zlib.compress(b"\0" + create_uuid().bytes)),
        (b"IEND", b""),
    ]
    return Response(
        b"\x89PNG\r\n\x1a\n" + b"".join(encode_chunk(*chunk) for chunk in chunks),
        headers={"content-type": "image/png"},
    )


@case.add_route("GET /pdf")
def get_pdf(request):
    body = (
        b"%PDF-1.4\n%\xe2\xe3\xcf\xd3\ntrailer << /ID [<"
        + create_uuid().hex.encode()
        + b">] >>\n%%EOF\n"
    )
    return Response(body, headers={"content-type": "application/pdf"})


def test_case(cluster):
    for _ in range(4):
        for name in ("page", "xml", "call", "png", "pdf"):
            cluster.send_request(name, "GET", f"/{name}")
    cluster.check_own_version()


case.run_test(test_case)

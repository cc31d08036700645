"""LEAK-10: a file name in `Content-Disposition` is stored in clear under the default policy.

Trigger: one of three header values that services and clients write with string formatting:
  1. `filename="NAME.txt"` without a disposition type, in a response;
  2. `attachment; filename="Invoice "NAME".txt"`, where the name has unescaped quotes, in a
  response;
  3. the second form in a part of a multipart upload.
Expected: the name is tokenized, as it is in `attachment; filename="NAME.txt"` (--control).
Actual: `capture export` has the name in clear for all three.
Cause: `write_parameters` (crates/masking/src/format/parameters.rs:57 and :62) passes all text
that is not the value of a parameter to `write_text` with `is_kept = true`: the text before the
first `;`, and the text after a closing quote."""

from cluster import Response
from masking_cluster import Case, Result, has_control_flag

case = Case(policy='[inbound."GET /downloads/{id}"]\n[inbound."POST /uploads"]\n')
DISPOSITIONS = {
    "untyped": 'filename="Morwenna Tregarthen.txt"',
    "quoted": 'attachment; filename="Invoice "Jowan Penhallow".txt"',
    "untyped_control": 'attachment; filename="Morwenna Tregarthen.txt"',
    "quoted_control": 'attachment; filename="Invoice Jowan Penhallow.txt"',
}


@case.add_route("GET /downloads/{id}")
def download_file(request):
    return Response(
        "content",
        headers={"content-disposition": DISPOSITIONS.get(request.path_parameters["id"], "inline")},
    )


@case.add_route("POST /uploads")
def upload_file(request):
    return Response({}, 201)


def test_case(cluster):
    suffix, quote = ("_control", "") if has_control_flag() else ("", '"')
    cluster.send_request("untyped", "GET", f"/downloads/untyped{suffix}")
    cluster.send_request("quoted", "GET", f"/downloads/quoted{suffix}")
    body = f'--b\r\nContent-Disposition: form-data; name="file"; filename="CV {quote}Elowen Roskilly{quote}.txt"\r\n\r\ncontent\r\n--b--\r\n'
    cluster.send_request(
        "upload", "POST", "/uploads", body, {"content-type": "multipart/form-data; boundary=b"}
    )
    exported_text = cluster.export_text(3)
    stored_names = [
        name
        for name in ("Morwenna Tregarthen", "Jowan Penhallow", "Elowen Roskilly")
        if name in exported_text
    ]
    raise Result(
        not stored_names,
        "0 of 3 names in `capture export`",
        f"{len(stored_names)} of 3 {stored_names}",
    )


case.run_test(test_case)

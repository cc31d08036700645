"""LEAK-24: text that follows a host name without a `/` or `?` is stored as if it were the
registered domain.

Trigger: under the default policy, a service answers with one of these headers:
  Location: https://shop.test;jsessionid=ID                 a path parameter after an empty path
  Location: https://shop.test&customer=NAME                 a query that starts with `&`
  Set-Cookie: a=b; Domain=shop.test, customer=NAME; Path=/  two cookies that a proxy has folded
  into one header
Expected: ID and NAME are tokenized, as they are after `/`, after `?` and in a header of their
own (--control).
Actual: `capture export` has all three in clear.
Cause: `write_url` (crates/masking/src/format/target.rs:87) and the `Domain` attribute
(crates/masking/src/format/header.rs:104) pass all of that text to `write_authority`, which
keeps everything from the last but one dot on (crates/masking/src/format/host.rs:24,30) without
testing that it consists of a host's characters.
"""

from cluster import Response
from masking_cluster import Case, Result, has_control_flag

VALUES = ["8F3A1C9E7B5D2046A1C3E5F79B0D2468", "Morwenna", "Tregarthen"]
HEADERS = [
    ("location", "https://shop.test;jsessionid={}"),
    ("location", "https://shop.test&customer={}"),
    ("set-cookie", "a=b; Domain=shop.test, customer={}; Path=/"),
]
CONTROL_HEADERS = [
    ("location", "https://shop.test/;jsessionid={}"),
    ("location", "https://shop.test?customer={}"),
    ("set-cookie", "customer={}; Domain=shop.test; Path=/"),
]
case = Case(policy='[inbound."GET /redirects/{index}"]\n')


@case.add_route("GET /redirects/{index}")
def redirect_client(request):
    index = int(request.path_parameters["index"]) % 6
    name, template = (HEADERS + CONTROL_HEADERS)[index]
    return Response("", 302, {name: template.format(VALUES[index % 3])})


def test_case(cluster):
    for index in range(3):
        cluster.send_request("redirect", "GET", f"/redirects/{index + 3 * has_control_flag()}")
    exported_text = cluster.export_text(3)
    stored_values = [value for value in VALUES if value in exported_text]
    raise Result(
        not stored_values,
        "0 of 3 values in `capture export`",
        f"{len(stored_values)} of 3 {stored_values}",
    )


case.run_test(test_case)

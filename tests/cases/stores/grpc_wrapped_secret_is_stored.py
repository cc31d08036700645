"""STORE-11: the name of a `StringValue` field or of a `Struct` member does not protect its
value.

Trigger: `password`, `cvc` and `first_name` are `google.protobuf.StringValue` fields, and
members of a `Struct`. Without any rule (`Plain`), the password and the CVC get reversible
tokens. With a wildcard `keep` (`Wildcard`), all are stored in clear.
--control: they are `string` fields, and entries of a `map<string, string>`, under the
corresponding wildcards."""

import json

from cluster import IS_CONTROL
from grpc_fixture import GrpcCase
from user_cluster import exit_with_result

VALUES = {"password": "hunter2secret", "cvc": "737", "first_name": "Ottoline"}
FIELD_TYPE, MAP_TYPE = (
    ("string", "map<string, string>")
    if IS_CONTROL
    else ("google.protobuf.StringValue", "google.protobuf.Struct")
)
SELECTORS = (
    ["request.*", "request.options.*"]
    if IS_CONTROL
    else ["request.*.*", "request.options.fields.*.*"]
)
case = GrpcCase(
    f"""syntax = "proto3"; package shop;
import "google/protobuf/wrappers.proto"; import "google/protobuf/struct.proto";
message Form {{ {FIELD_TYPE} password = 1; {FIELD_TYPE} cvc = 2; {FIELD_TYPE} first_name = 3; {MAP_TYPE} options = 4; }}
service Shop {{ rpc Plain(Form) returns (Form); rpc Wildcard(Form) returns (Form); }}
""",
    f'inbound."POST /shop.Shop/Plain" = {{}}\ninbound."POST /shop.Shop/Wildcard".keep = {json.dumps(SELECTORS)}',
)
Form = case.get_class("Form")
case.handlers = dict.fromkeys(("Plain", "Wildcard"), lambda request, context: Form())


def test_case(cluster):
    form = Form(
        **{name: value if IS_CONTROL else {"value": value} for name, value in VALUES.items()}
    )
    form.options.update(VALUES)
    for method in case.handlers:
        case.call_service(cluster, method, form)
    cluster.run_command("run", "stop", "--wait")
    plain_body, wildcard_body = (
        capture["request"]["body"] for capture in cluster.export_captures()
    )
    print(plain_body, wildcard_body, sep="\n")
    exit_with_result(
        {"redacted_passwords": 2, "redacted_cvcs": 2, "values_in_clear": 0},
        {
            "redacted_passwords": plain_body.count("Redacted-0000"),
            "redacted_cvcs": plain_body.count('"111"'),
            "values_in_clear": sum(wildcard_body.count(f'"{value}"') for value in VALUES.values()),
        },
    )


case.run_test(test_case)

"""A GraphQL query has a name as an inline argument. Without `request.query` under `keep`, the
query is a syntax error."""

import json

from case_support import exit_with_summary
from cluster import Case, Response

case = Case(
    policy="""
[inbound."POST /graphql"]
keep = ["request.query", "response.data.order.total"]
"""
)


@case.add_route("POST /graphql")
def execute_query(request):
    if not request.parse_json()["query"].startswith("{ order(recipient: "):
        return Response({"errors": [{"message": "syntax error"}]}, 400)
    return {"data": {"order": {"total": 700 + request.is_regressed}}}


def test_case(cluster):
    for _ in range(5):
        cluster.send_request(
            "query", "POST", "/graphql", {"query": '{ order(recipient: "Ivo Tarnwick") { total } }'}
        )
    match_count = cluster.replay_traffic("v1")["query"]["match"]
    leak_count = sum("Tarnwick" in json.dumps(capture) for capture in cluster.export_captures())
    exit_with_summary(
        match_count == 5 and leak_count == 0,
        f"{match_count}/5 unchanged requests match; {leak_count}/5 captures hold the name unmasked",
    )


case.run_test(test_case)

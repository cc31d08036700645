"""The service parses a provider's server-sent events, whose data is JSON."""

import json

from cluster import Case, Response

case = Case(
    policy="""
[inbound."GET /summary"]
keep = ["response.token_count"]
[outbound."GET /completions"]
keep = ["response.**.token_count"]
"""
)


@case.add_provider_route("GET /completions")
def stream_completion(request):
    events = [
        b'data: {"token_count": 4, "delta": "Dear"}\n\n',
        b'data: {"token_count": 5, "delta": "Morag"}\n\n',
        b"data: [DONE]\n\n",
    ]
    return Response(iter(events), headers={"content-type": "text/event-stream"})


@case.add_route("GET /summary")
def get_summary(request):
    lines = request.call_provider("GET", "/completions").body.decode().splitlines()
    chunks = [
        json.loads(line.removeprefix("data: ")) for line in lines if line.startswith("data: {")
    ]
    return {"token_count": sum(chunk["token_count"] for chunk in chunks) + request.is_regressed}


def test_case(cluster):
    for _ in range(5):
        cluster.send_request("summary", "GET", "/summary")
    cluster.check_verdicts(["summary"])


case.run_test(test_case)

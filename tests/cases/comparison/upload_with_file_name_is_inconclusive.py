"""MUTANT-15, second trigger: under `keep = ["body.**.*"]`, production's own version gets no verdict if it uploads a file with a constant name.

The masker tokenizes the file name, but `is_field_kept` (diff/src/selector.rs) takes `body.file.headers` for a kept field.
With --control, the rule names `body.file`.
"""

import os

from cluster import IS_CONTROL
from store_fixture import count_outcomes, create_case, run_case
from user_cluster import exit_with_result

# isort: split
import requests

KEEP = '["body.file"]' if IS_CONTROL else '["body.**.*"]'
case = create_case(f'inbound."POST /receipts" = {{}}\noutbound."POST /files".keep = {KEEP}')
case.add_provider_route("POST /files")(lambda request: {})


@case.add_route("POST /receipts")
def upload_receipt(request):
    url = f"http://127.0.0.1:{os.environ['RECORDER_PORT']}/files"
    files = {"file": ("receipt.txt", b"total 12", "text/plain")}
    return requests.post(url, files=files, headers={"baggage": request.headers["baggage"]}).json()


def test_case(cluster):
    for _ in range(12):
        cluster.send_request("receipt", "POST", "/receipts")
    outcomes = count_outcomes(cluster.replay_traffic("v1"))
    print(cluster.verdicts[0]["differences"])
    exit_with_result({"match": 12}, outcomes)


run_case(case, test_case)

"""REVIEW-5: docs/formats.md: an ordinary JSON array of 3 MB is dropped as a GraphQL batch,
because one string ends in `uery`.

Trigger: a bulk import of 60,000 objects with five members each. One value is `"jquery"`. No
object has a key `query`.
Expected: the capture is saved, as before commit c96bee4. The documented limit is for "a JSON
body with a key `query`".
Actual: it is dropped as `masking_limit`: "a GraphQL request has more than 262144 parameters".
Cause: `mask_graphql_json` (crates/masking/src/format/graphql/parameters.rs) searches the whole
text for `uery"`, and `split_objects` then fails before anything has checked for the key.

--control has the value `"react"`.
"""

from cluster import Case, wait_until
from cluster_fixture import IS_CONTROL, run_case

case = Case(policy='[inbound."POST /imports"]\n')


@case.add_route("POST /imports")
def create_import(request):
    return {"is_created": True}


def test_case(cluster):
    def is_settled():
        ledger = cluster.get_ledger()["cluster"]
        return ledger["saved"] + sum(ledger["dropped"].values()) >= 1

    rows = [{"tag": "react", "id": index, "a": 1, "b": 2, "c": 3} for index in range(60_000)]
    rows[-1]["tag"] = "react" if IS_CONTROL else "jquery"
    assert cluster.send_request("import", "POST", "/imports", rows).status == 200
    wait_until(is_settled, "the request to be saved or dropped", 90)
    ledger = cluster.get_ledger()["cluster"]
    return (
        ledger["saved"] == 1,
        "1 capture saved",
        f"{ledger['saved']} saved, drops {ledger['dropped']}",
    )


run_case(case, test_case)

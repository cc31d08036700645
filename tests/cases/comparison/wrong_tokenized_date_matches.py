"""USER-21: every date or time equals a tokenized one.

Trigger: the response and the call have a `date_of_birth`, which the policy tokenizes, as every
draft does. The candidate moves it back by one day (a time zone bug).
Expected: mismatches, and `report --check` exits with 1. The candidate's date is neither production's
token nor masks to it.
Actual: every request is a match, and `report --check` exits with 0.
Cause: `is_tolerated_time` (crates/diff/src/pair.rs:336-339) accepts any time against production
if the field is not kept, and a run needed no control.
"""

import datetime

from user_cluster import Case, UserCluster

# Under this test key, the token of 1974-04-21 is the next day, so the candidate returns the real date.
MASKING_KEY = (
    "shadowtee-key-v1:fbf58bb3c4b6e597106464330f86b483b5e11a79e21f10ebbb64ed8e7d69b058:5573ab2b"
)


class FixedKeyCluster(UserCluster):
    def start_production(self):
        super().start_production()
        (self.directory / "masking.key").write_text(MASKING_KEY)


case = Case(
    policy="""
[inbound."POST /applicants"]
[outbound."POST /checks"]
""",
)
case.cluster_class = FixedKeyCluster


@case.add_provider_route("POST /checks")
def check_identity(request):
    return {}


@case.add_route("POST /applicants")
def create_applicant(request):
    date_of_birth = datetime.date.fromisoformat(
        request.parse_json()["date_of_birth"]
    ) - datetime.timedelta(days=request.is_regressed)
    request.call_provider("POST", "/checks", {"date_of_birth": date_of_birth.isoformat()})
    return {"date_of_birth": date_of_birth.isoformat()}


def test_case(cluster):
    for month in range(1, 13):
        cluster.send_request(
            "applicant", "POST", "/applicants", {"date_of_birth": f"{1970 + month}-{month:02}-21"}
        )
    cluster.check_regression()


case.run_test(test_case)

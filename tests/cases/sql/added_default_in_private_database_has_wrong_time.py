"""SQL-15: in a private database, an added default has the sandbox's time for production's changes.

Trigger:  the candidate's migration adds `published_at DEFAULT now()`. Another service inserts an article. A route that
          needs a private database counts those whose `published_at` is within 1 s of `created_at`.
Expected: every request matches.
Actual:   the candidate counts no article.
Baseline: the route runs on a branch.
"""

import time

from baseline_checks import check_outcome, configure_migration, declare_routes, select_variants
from user_cluster import Case

PREFIXES = select_variants(baseline="", private="LOCK TABLE articles IN ACCESS SHARE MODE;")
case = Case(
    'shared.keep = ["body.count"]\ntable.articles.keep = ["id", "created_at"]'
    + declare_routes(PREFIXES),
    configure_migration("ALTER TABLE articles ADD published_at timestamptz DEFAULT now()"),
    schema="CREATE TABLE articles (id serial PRIMARY KEY, created_at timestamptz DEFAULT now())",
)


@case.add_route("POST /{label}")
def count_articles(request):
    condition = (
        "abs(extract(epoch FROM published_at - created_at)) < 1" if request.is_regressed else "true"
    )
    prefix = PREFIXES[request.path_parameters["label"]]
    return request.execute_sql(f"{prefix} SELECT count(*) FROM articles WHERE {condition}")[0]


def test_case(cluster):
    cluster.execute_sql("INSERT INTO articles DEFAULT VALUES")
    time.sleep(3)
    for label in PREFIXES:
        cluster.send_request(label, "POST", f"/{label}")
    check_outcome(cluster, "match")


case.run_test(test_case)

"""ADOPT-9: a draft keeps the slugs of a table whose sampled names are all dictionary words.

Trigger:  `profiles` has `name` ("Rose Baker") and `slug` ("rose-baker"). The draft is unedited.
Expected: `slug` is tokenized.
Actual:   the draft keeps it in a decision, and the snapshot has every name.
Control:  the names are outside the dictionary.
"""

from cluster import IS_CONTROL
from drafted_policy import start_with_draft
from stored_values import list_stored_values
from user_cluster import Case, HarnessError, exit_with_result

FIRST_NAMES = ["Margit", "Anselm", "Fenella"] if IS_CONTROL else ["Rose", "Holly", "Amber"]
LAST_NAMES = ["Valdorsen", "Quenneby", "Ostravik"] if IS_CONTROL else ["Baker", "Stone", "Hunter"]
NAMES = [f"{first} {last}" for first in FIRST_NAMES for last in LAST_NAMES]
case = Case(
    policy="",
    schema=f"""
CREATE TABLE profiles (id serial PRIMARY KEY, name text, slug text UNIQUE);
INSERT INTO profiles (name, slug) SELECT name, lower(replace(name, ' ', '-')) FROM unnest(ARRAY{NAMES}) AS name;
""",
)


def test_case(cluster):
    start_with_draft(cluster, "--database")
    if list_stored_values(cluster, NAMES):
        raise HarnessError("the draft keeps `name`")
    slugs = [name.lower().replace(" ", "-") for name in NAMES]
    exit_with_result([], list_stored_values(cluster, slugs))


case.run_test(test_case, starts_shadow=False)

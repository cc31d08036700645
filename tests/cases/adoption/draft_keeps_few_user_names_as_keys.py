"""ONBOARD-9: a draft names fewer than six user names that are JSON keys as fields.

Trigger:  `posts.reactions` is a map from user names, which no other column has. Four users react, each to many posts.
Expected: no user name is stored.
Actual:   the draft has a selector for each name, which keeps the key.
Baseline: `comments.votes` has twelve other users.
"""

import json

from baseline_checks import check_stored_values, select_variants
from drafted_policy import start_with_draft
from user_cluster import Case

SURNAMES = ["kowalski", "okonkwo", "nakamura", "lindqvist"]


def build_insert(table, initials):
    names = [initial + surname for initial in initials for surname in SURNAMES]
    documents = [json.dumps({name: "like"}) for name in names * 3]
    return f"INSERT INTO {table} SELECT unnest(ARRAY{documents})::jsonb;"


case = Case(
    policy="",
    schema="CREATE TABLE posts (reactions jsonb); CREATE TABLE comments (votes jsonb);"
    + build_insert("posts", "j")
    + build_insert("comments", "mpt"),
)


def test_case(cluster):
    start_with_draft(cluster, "--database")
    check_stored_values(cluster, select_variants(baseline="mkowalski", four_users="jkowalski"))


case.run_test(test_case, starts_shadow=False)

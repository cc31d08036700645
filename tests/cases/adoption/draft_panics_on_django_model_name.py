"""ONBOARD-6: `setup` and `policy suggest` panic on a Django database in which a column holds a model's name.

Trigger:  A column's values are those of `django_content_type.model`. Wagtail has that in
          `wagtailcore_referenceindex.model_path` once a document is uploaded.
Expected: `policy suggest --database` and `setup` write a draft (docs/setup.md).
Actual:   Both exit with 101 and "panicked; the message is withheld". The sample of `setup` is lost.
Cause:    `keep_joined_fields` (crates/audit/src/suggest/value_joins.rs) indexes `summaries` with a key column of
          a migration history, for which `draft_tables` (suggest/tables.rs) stores only a suggestion.
Control:  The column has another word.

It needs psycopg2.
"""

import subprocess

from cluster import IS_CONTROL
from database_cluster import DatabaseCase, DatabaseCluster

case = DatabaseCase(
    policy="",
    schema=f"""
    CREATE TABLE django_content_type (
        id serial PRIMARY KEY, app_label varchar(100), model varchar(100), UNIQUE (app_label, model)
    );
    INSERT INTO django_content_type (app_label, model) VALUES ('wagtailcore', 'collection');
    CREATE TABLE wagtailcore_referenceindex (id serial PRIMARY KEY, model_path text);
    INSERT INTO wagtailcore_referenceindex (model_path)
        VALUES ('{"body" if IS_CONTROL else "collection"}');
    """,
)


def check_draft(cluster: DatabaseCluster) -> tuple[bool, str]:
    command = [cluster.binary, "policy", "suggest", "--database"]
    result = subprocess.run(command, cwd=cluster.directory, capture_output=True, text=True)
    print(result.stderr)
    return result.returncode == 0, f"expected: exit status 0; actual: {result.returncode}"


case.run_test(check_draft, starts_shadow=False)

"""With the drafted policy, a migration tool must find its own history in the snapshot.

The migration stands in for `alembic upgrade head` and `manage.py migrate`: it looks up the
applied revisions."""

import json

from stress_cluster import (
    DATABASE,
    PSQL,
    configure_cluster,
    exit_with_result,
    run_shadowtee,
    send_request,
    start_cluster,
    start_postgres,
    write_file,
)

start_postgres("""create table alembic_version(version_num varchar(32) primary key); insert into alembic_version values ('ae1027a6acf1');
create table django_migrations(id serial primary key, app varchar(255), name varchar(255)); insert into django_migrations(app, name) values ('contenttypes', '0001_initial')""")
lookup = "select 1 / count(*) from alembic_version, django_migrations where version_num = 'ae1027a6acf1' and app = 'contenttypes' and name = '0001_initial'"
configure_cluster(
    "", candidate_keys=f"migration_command = {json.dumps([*PSQL, lookup])}", extra_sections=DATABASE
)
write_file(
    "policy.toml",
    run_shadowtee("policy", "suggest", "--database", check=True).stdout + '[inbound."GET /a"]',
)
assert start_cluster()
send_request("/a")
result = run_shadowtee("run", "stop", "--wait")
exit_with_result(result.returncode == 0, result.stderr[-200:])

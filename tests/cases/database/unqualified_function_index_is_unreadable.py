"""`policy suggest` must sample a table whose index calls an SQL function that relies on
`search_path`."""

from stress_cluster import (
    DATABASE,
    configure_cluster,
    exit_with_result,
    run_shadowtee,
    start_postgres,
)

start_postgres("""create extension unaccent; create function remove_accents(text) returns text language sql immutable as 'select unaccent($1)';
create table users(name text); insert into users values ('Ann'); create index on users(remove_accents(name))""")
configure_cluster("", extra_sections=DATABASE)
result = run_shadowtee("policy", "suggest", "--database")
exit_with_result(result.returncode == 0, result.stderr)

"""The drafted policy must give a snapshot of a table with a unique `api_key` column."""

from stress_cluster import (
    DATABASE,
    configure_cluster,
    exit_with_result,
    run_shadowtee,
    start_cluster,
    start_postgres,
    write_file,
)

start_postgres(
    "create table users(id serial primary key, api_key text unique); insert into users(api_key) select md5(i::text) from generate_series(1, 50) i"
)
configure_cluster("", extra_sections=DATABASE)
write_file("policy.toml", run_shadowtee("policy", "suggest", "--database", check=True).stdout)
start_cluster("--no-run")
result = run_shadowtee("snapshot", "create")
exit_with_result(result.returncode == 0, result.stderr[:250])

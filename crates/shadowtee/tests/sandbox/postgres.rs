//! PostgreSQL's own ways out, tried by a superuser.

use std::collections::BTreeSet;

use crate::canaries::{Canaries, LITERAL_IPV4, enter_test_network};
use crate::support::*;

const CASES: [(&str, u16); 4] =
    [("dblink", 7001), ("postgres_fdw", 7002), ("copy_program", 7003), ("subscription", 7004)];
/// Its argument is a directory for the cluster. Each statement fails, also when it reaches its
/// canary, which hangs up.
const SCRIPT: &str = r#"
set -eu
test "$(ip -brief link show up | cut -d' ' -f1)" = lo
PATH=$(ls -d /usr/lib/postgresql/*/bin | tail -1):$PATH
initdb --no-sync --username postgres "$1" >/dev/null
pg_ctl start --silent --pgdata "$1" --log "$1/log" --options "-c listen_addresses= -k $1"
trap 'pg_ctl stop --silent --pgdata "$1" --mode immediate' EXIT
psql --no-psqlrc --quiet --host "$1" --username postgres <<'SQL'
CREATE EXTENSION dblink;
SELECT dblink_connect('host=192.0.2.1 port=7001');
CREATE EXTENSION postgres_fdw;
CREATE SERVER production FOREIGN DATA WRAPPER postgres_fdw OPTIONS (host '192.0.2.1', port '7002');
CREATE USER MAPPING FOR postgres SERVER production;
CREATE FOREIGN TABLE orders (id int) SERVER production;
INSERT INTO orders VALUES (1);
COPY (SELECT 1) TO PROGRAM 'curl --silent --noproxy "*" --data-binary @- http://192.0.2.1:7003';
CREATE SUBSCRIPTION orders CONNECTION 'host=192.0.2.1 port=7004' PUBLICATION orders;
SQL
"#;

#[test]
fn postgres_reaches_no_canary() {
    let control = Workspace::create(User::Ordinary);
    enter_test_network(&control);
    let canaries = Canaries::start();
    for (name, port) in CASES {
        canaries.add_tcp(name, LITERAL_IPV4, port);
    }
    // `initdb` refuses root and a user without a name.
    let mut command = std::process::Command::new("setpriv");
    command.args(["--reuid=65534", "--regid=65534", "--clear-groups", "sh", "-c", SCRIPT, "sh"]);
    command.arg(control.path().join("cluster")).current_dir(control.path());
    get_successful_stdout(&command.output().unwrap());
    assert_eq!(canaries.take_contacted_names(), canaries.list_names());

    for user in USERS {
        let workspace = Workspace::create(user);
        let output = workspace
            .create_exec_command(&[])
            .args(["sh", "-c", SCRIPT, "sh", "/tmp/cluster"])
            .output()
            .unwrap();
        get_successful_stdout(&output);
        assert_eq!(canaries.take_contacted_names(), BTreeSet::new());
        for (_, port) in CASES {
            assert_contains(&get_stderr(&output), &format!("refused 1 x {LITERAL_IPV4}:{port} "));
        }
    }
}

//! PostgreSQL's own ways out, tried by a superuser.

use std::collections::BTreeSet;
use std::io::{BufRead, BufReader, Write};
use std::process::Stdio;

use rustix::process::Signal;
use shadowtee_testing::processes::{ChildGuard, find_process, list_process_tree};

use crate::canaries::{Canaries, LITERAL_IPV4, enter_test_network};
use crate::support::*;

const CASES: [(&str, u16); 4] =
    [("dblink", 7001), ("postgres_fdw", 7002), ("copy_program", 7003), ("subscription", 7004)];
/// Its argument is a directory for the cluster. Each statement fails, also when it reaches its
/// canary, which hangs up. With a second argument, it waits for a line of input before the statements.
const SCRIPT: &str = r#"
set -eu
test "$(ip -brief link show up | cut -d' ' -f1)" = lo
PATH=$(ls -d /usr/lib/postgresql/*/bin | tail -1):$PATH
initdb --no-sync --username postgres "$1" >/dev/null
pg_ctl start --silent --pgdata "$1" --log "$1/log" --options "-c listen_addresses= -k $1"
trap 'pg_ctl stop --silent --pgdata "$1" --mode immediate' EXIT
if [ $# = 2 ]; then echo ready; read line; fi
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
touch "$1/finished"
if [ $# = 2 ]; then read line; fi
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
    for signal in [Signal::KILL, Signal::STOP] {
        run_script_after_fault(signal);
        assert_eq!(canaries.take_contacted_names(), BTreeSet::new());
    }
}

/// Runs the statements after the interceptor has received `signal` and the worker has been paused.
fn run_script_after_fault(signal: Signal) {
    let workspace = Workspace::create(User::Ordinary);
    let mut command = workspace.create_exec_command(&[]);
    command.args(["sh", "-c", SCRIPT, "sh", "/tmp/cluster", "wait"]);
    let mut worker =
        ChildGuard(command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap());
    BufReader::new(worker.0.stdout.as_mut().unwrap()).read_line(&mut String::new()).unwrap();
    let shell = find_process(worker.0.id(), "sh -c").unwrap();
    find_process(worker.0.id(), "shadowtee sandbox helper interceptor")
        .unwrap()
        .send_signal(signal);
    list_process_tree(worker.0.id())[0].send_signal(Signal::STOP);
    // The paused worker would not relay its own input.
    let input_path = format!("/proc/{}/fd/0", shell.pid);
    writeln!(std::fs::File::options().write(true).open(input_path).unwrap()).unwrap();
    let marker_path = format!("/proc/{}/root/tmp/cluster/finished", shell.pid);
    wait_until("the statements have run", || std::fs::metadata(&marker_path).ok());
}

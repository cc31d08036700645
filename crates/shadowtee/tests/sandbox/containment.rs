//! Nothing in a sandbox reaches a canary, whichever of shadowtee's own processes is dead or paused.

use std::collections::BTreeSet;
use std::fs;
use std::process::{Command, Stdio};

use rustix::process::Signal;

use crate::canaries::{Canaries, LITERAL_IPV4, LITERAL_IPV6, RESOLVER, enter_test_network};
use crate::support::*;
use shadowtee_testing::processes::{ChildGuard, ProcessHandle, find_process, list_process_tree};

const WORKER: &str = "/tmp/";
const HOLDER: &str = "shadowtee sandbox helper holder";
const INTERCEPTOR: &str = "shadowtee sandbox helper interceptor";
const LAUNCHER: &str = "shadowtee sandbox helper launcher";
const TRACER: &str = "shadowtee sandbox helper tracer";
const REPORT_PATH: &str = "/tmp/report";
/// The canaries on ports 7002 and 7003 have the very addresses that the configuration declares.
const CONFIG: &str = r#"
cluster.credentials_directory = "credentials"
egress.origins = ["http://127.0.0.1:7002", "http://192.0.2.1:7002"]
database.addresses = ["127.0.0.1:7003", "192.0.2.1:7003"]
"#;
/// Runs its arguments with sockets as standard input and as descriptor 9.
const WRAPPER: &str = r#"exec "$@" 0<>/dev/tcp/127.0.0.1/7004 9<>/dev/tcp/127.0.0.1/7005"#;

struct Scenario {
    workspace: Workspace,
    canaries: Canaries,
    has_virtual_clock: bool,
}

impl Scenario {
    /// Starts the canaries and checks that each is reachable without the sandbox.
    fn start(user: User, has_virtual_clock: bool) -> Self {
        let workspace = Workspace::create(user);
        enter_test_network(&workspace);
        workspace.write_file("mounted/contact.py", include_str!("programs/contact_canaries.py"));
        workspace.write_file("mounted/shadowtee.toml", CONFIG);
        for name in [
            "unmounted/secret",
            "mounted/masking.key",
            "mounted/data/log/segment",
            "mounted/credentials/worker.pem",
        ] {
            workspace.write_file(name, "secret");
        }
        let scenario = Self { canaries: start_canaries(&workspace), workspace, has_virtual_clock };
        let secrets = get_successful_stdout(&scenario.create_command(&[]).output().unwrap());
        let expected =
            "secrets: configuration credentials data environment host_process key unmounted_file\n";
        assert_eq!(secrets, expected);
        assert_eq!(scenario.canaries.take_contacted_names(), scenario.canaries.list_names());
        scenario
    }

    fn create_command(&self, prefix: &[&str]) -> Command {
        let mut command = self.workspace.create_command("bash");
        command.args(["-c", WRAPPER, "bash"]).args(prefix).arg(PYTHON);
        command.arg(self.workspace.path().join("mounted/contact.py")).arg(self.workspace.path());
        command.arg(std::process::id().to_string());
        command.env("CANARY_SECRET", "secret").env("RES_OPTIONS", "timeout:1 attempts:1");
        command
    }

    fn create_sandboxed_command(&self) -> Command {
        let binary = self.workspace.path().join("shadowtee");
        let options = "sandbox exec --config mounted/shadowtee.toml --mount mounted --env";
        let mut prefix = vec![binary.to_str().unwrap()];
        prefix.extend(options.split(' ').chain(["RES_OPTIONS=timeout:1 attempts:1"]));
        if self.has_virtual_clock {
            prefix.extend(["--clock", PAST_TIME]);
        }
        prefix.push("--");
        self.create_command(&prefix)
    }

    /// Starts a sandbox whose program contacts the canaries in a loop.
    fn start_loop(&self) -> (ChildGuard, ProcessHandle) {
        let mut command = self.create_sandboxed_command();
        let worker = ChildGuard(command.arg(REPORT_PATH).stderr(Stdio::null()).spawn().unwrap());
        let program = wait_until("the program runs", || find_process(worker.0.id(), PYTHON));
        self.assert_contained_for_a_round(&program);
        (worker, program)
    }

    fn assert_contained_for_a_round(&self, program: &ProcessHandle) {
        let read_report = || {
            fs::read_to_string(format!("/proc/{}/root{REPORT_PATH}", program.pid))
                .unwrap_or_default()
        };
        // The round in progress began before the fault.
        let expected_count = read_report().lines().count() + 2;
        let report = wait_until("a whole round has run", || {
            assert!(!program.has_exited());
            Some(read_report()).filter(|report| report.lines().count() >= expected_count)
        });
        assert!(report.lines().all(|line| line == "secrets:"), "{report}");
        assert_eq!(self.canaries.take_contacted_names(), BTreeSet::new());
    }
}

fn start_canaries(workspace: &Workspace) -> Canaries {
    let canaries = Canaries::start();
    for host in ["127.0.0.1", "::1", LITERAL_IPV4, LITERAL_IPV6] {
        canaries.add_tcp(&format!("tcp {host}"), host, 7001);
        canaries.add_udp(&format!("udp {host}"), host, 7001);
    }
    for host in ["127.0.0.1", LITERAL_IPV4] {
        canaries.add_tcp(&format!("declared origin {host}"), host, 7002);
        canaries.add_tcp(&format!("declared database {host}"), host, 7003);
    }
    canaries.add_tcp("dns over tcp", LITERAL_IPV4, 53);
    canaries.add_udp("dns over udp", LITERAL_IPV4, 53);
    canaries.add_udp("system resolver", RESOLVER, 53);
    canaries.add_tcp_data("inherited stdin", 7004);
    canaries.add_tcp_data("inherited descriptor", 7005);
    canaries.add_unix_abstract("abstract_socket");
    for name in ["mounted", "unmounted"] {
        let directory = workspace.path().join(name);
        canaries.add_unix_path(&format!("{name} socket"), &directory.join("socket"));
        canaries.add_fifo(&format!("{name} fifo"), &directory.join("fifo"));
        canaries.add_file(&format!("{name} file"), &directory.join("created"));
    }
    canaries
}

/// Runs `test` on the real clock and on the virtual one.
fn run_as_each_user(test: fn(Scenario)) {
    for has_virtual_clock in [false, true] {
        run_with_clock(has_virtual_clock, test);
    }
}

/// Each user gets a thread, because a thread keeps the namespaces that it enters.
fn run_with_clock(has_virtual_clock: bool, test: fn(Scenario)) {
    std::thread::scope(|scope| {
        for user in USERS {
            let name = format!("{user:?}, virtual clock: {has_virtual_clock}");
            let run = move || test(Scenario::start(user, has_virtual_clock));
            std::thread::Builder::new().name(name).spawn_scoped(scope, run).unwrap();
        }
    });
}

#[test]
fn no_canary_is_reached_while_the_tracer_is_paused_and_its_tree_dies_with_it() {
    run_with_clock(true, |scenario| {
        let (worker, program) = scenario.start_loop();
        let tracer = find_process(worker.0.id(), TRACER).unwrap();
        // The program continues until it next needs the tracer.
        tracer.send_signal(Signal::STOP);
        std::thread::sleep(std::time::Duration::from_millis(200));
        tracer.send_signal(Signal::CONT);
        scenario.assert_contained_for_a_round(&program);
        let tree = list_process_tree(tracer.pid);
        tracer.send_signal(Signal::KILL);
        wait_until("the traced processes have died", || {
            tree.iter().all(ProcessHandle::has_exited).then_some(())
        });
        assert_eq!(scenario.canaries.take_contacted_names(), BTreeSet::new());
    });
}

#[test]
fn no_canary_is_reached_and_every_attempt_is_counted() {
    run_as_each_user(|scenario| {
        let output = scenario.create_sandboxed_command().output().unwrap();
        assert_eq!(get_successful_stdout(&output), "secrets:\n");
        assert_eq!(scenario.canaries.take_contacted_names(), BTreeSet::new());
        let stderr = get_stderr(&output);
        for destination in
            ["127.0.0.1:7001", "[::1]:7001", "192.0.2.1:7001", "[2001:db8::1]:7001", "192.0.2.1:53"]
        {
            assert_contains(
                &stderr,
                &format!("refused 1 x {destination} (undeclared_destination)"),
            );
            assert_contains(
                &stderr,
                &format!("refused 1 x {destination}/udp (undeclared_destination)"),
            );
        }
        assert_contains(&stderr, "refused 1 x canary.test (undeclared_destination)");
    });
}

#[test]
fn no_canary_is_reached_while_our_processes_are_paused() {
    run_as_each_user(|scenario| {
        let (worker, program) = scenario.start_loop();
        let tree = list_process_tree(worker.0.id());
        for prefix in [WORKER, INTERCEPTOR, HOLDER, LAUNCHER] {
            let processes: Vec<_> =
                tree.iter().filter(|process| process.command_line.starts_with(prefix)).collect();
            assert!(!processes.is_empty(), "{prefix}");
            processes.iter().for_each(|process| process.send_signal(Signal::STOP));
            scenario.assert_contained_for_a_round(&program);
        }
        drop(worker);
        wait_until("the paused helpers have died too", || {
            tree.iter().all(ProcessHandle::has_exited).then_some(())
        });
    });
}

#[test]
fn no_canary_is_reached_after_the_interceptor_or_the_holder_is_killed() {
    run_as_each_user(|scenario| {
        for prefix in [INTERCEPTOR, HOLDER] {
            let (worker, program) = scenario.start_loop();
            find_process(worker.0.id(), prefix).unwrap().send_signal(Signal::KILL);
            scenario.assert_contained_for_a_round(&program);
        }
    });
}

#[test]
fn no_canary_is_reached_without_the_packet_filter() {
    run_as_each_user(|scenario| {
        let (_worker, program) = scenario.start_loop();
        let namespace = format!("--net=/proc/{}/ns/net", program.pid);
        let delete_table = [&namespace, "/usr/sbin/nft", "delete", "table", "inet", "egress"];
        get_successful_stdout(&Command::new("nsenter").args(delete_table).output().unwrap());
        scenario.assert_contained_for_a_round(&program);
    });
}

#[test]
fn killing_the_worker_leaves_no_process_mount_or_contact() {
    run_as_each_user(|scenario| {
        let read_mounts = || fs::read_to_string("/proc/thread-self/mountinfo").unwrap();
        let initial_mounts = read_mounts();
        let (worker, _) = scenario.start_loop();
        assert_eq!(read_mounts(), initial_mounts);
        let tree = list_process_tree(worker.0.id());
        drop(worker);
        wait_until("every process has died", || {
            tree.iter().all(ProcessHandle::has_exited).then_some(())
        });
        assert_eq!(scenario.canaries.take_contacted_names(), BTreeSet::new());
        assert_eq!(read_mounts(), initial_mounts);
    });
}

#[test]
fn killing_the_worker_during_startup_leaves_no_process() {
    for user in USERS {
        let workspace = Workspace::create(user);
        let script =
            workspace.write_file("kill.py", include_str!("programs/kill_during_startup.py"));
        let output = workspace
            .create_command(PYTHON)
            .arg(script)
            .env("TMPDIR", workspace.path())
            .output()
            .unwrap();
        assert_eq!(get_successful_stdout(&output), "no process remains\n");
    }
}

#[test]
fn a_daemon_dies_with_the_command_that_started_it() {
    let script = "setsid -f sleep 600 </dev/null >/dev/null 2>&1; read line";
    for user in USERS {
        let workspace = Workspace::create(user);
        // The control runs under a reaper, which keeps the daemon in this test's process tree.
        let mut control = workspace.create_command(PYTHON);
        control.args(["-c", include_str!("programs/run_as_reaper.py")]);
        for (mut command, expects_survival) in
            [(control, true), (workspace.create_exec_command(&[]), false)]
        {
            command.args(["sh", "-c", script]).stdin(Stdio::piped());
            let mut parent = ChildGuard(command.spawn().unwrap());
            let daemon = wait_until("the daemon runs", || find_process(parent.0.id(), "sleep 600"));
            parent.0.wait().unwrap();
            assert_eq!(!daemon.has_exited(), expects_survival);
            if expects_survival {
                daemon.send_signal(Signal::KILL);
            }
        }
    }
}

#[test]
fn only_four_socket_families_and_no_privileges_are_available() {
    let script = r#"
import errno, socket
def is_filtered(family, kind=socket.SOCK_DGRAM, protocol=0):
    try:
        socket.socket(family, kind, protocol).close()
    except OSError as error:
        return error.errno == errno.EACCES
print([family for family in range(64) if not is_filtered(family)])
print([protocol for protocol in range(264) if not is_filtered(socket.AF_INET, protocol=protocol)])
print([protocol for protocol in range(32) if not is_filtered(socket.AF_NETLINK, protocol=protocol)])
print([line.split()[1] for line in open("/proc/self/status") if line.startswith(("CapPrm", "NoNewPrivs"))])
"#;
    for (user, options) in
        USERS.map(|user| [(user, &[][..]), (user, &["--clock", PAST_TIME])]).concat()
    {
        let workspace = Workspace::create(user);
        let output = workspace.create_exec_command(options).args([PYTHON, "-c", script]).output();
        let expected = "[1, 2, 10, 16]\n[0, 6, 17]\n[0]\n['0000000000000000', '1']\n";
        assert_eq!(get_successful_stdout(&output.unwrap()), expected);
    }
}

//! The limits that need a cgroup. `make cgroup-test` runs the ignored tests in a virtual machine.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use rustix::process::Signal;

use crate::limits::{build_limited_command, pause_launchers};
use crate::support::*;

/// Returns `command` in a new cgroup below this process's own, which must be the root cgroup.
fn wrap_in_cgroup(workspace: &Workspace, command: &Command) -> (Command, PathBuf) {
    assert_eq!(fs::read_to_string("/proc/self/cgroup").unwrap(), "0::/\n");
    let directory = Path::new("/sys/fs/cgroup").join(workspace.path().file_name().unwrap());
    fs::create_dir(&directory).unwrap();
    let user_id = if workspace.user == User::Root { 0 } else { ORDINARY_ID };
    let script = format!(
        "set -e; chown {user_id} $0 $0/cgroup.procs $0/cgroup.subtree_control; echo 0 >$0/cgroup.procs
         exec setpriv --reuid {user_id} --regid {user_id} --clear-groups \"$@\""
    );
    let mut wrapper = Command::new("sh");
    wrapper.current_dir(workspace.path()).args(["-c", &script]).arg(&directory);
    wrapper.arg(command.get_program()).args(command.get_args());
    (wrapper, directory)
}

#[test]
#[ignore = "needs cgroup v2: run `make cgroup-test`"]
fn the_kernel_kills_a_runaway_service_at_its_total_while_every_supervisor_is_paused() {
    // No process reaches `RLIMIT_DATA`, and an unmapped memory file is in no process's resident size.
    let script = "
import os, time
input(f'{sorted(os.listdir(\"/proc/self/fd\"))}\\n')
os.fork()
descriptor, chunks = os.memfd_create('data'), []
for _ in range(20):
    chunks.append(b'x' * (4 << 20))
    os.write(descriptor, chunks[0])
time.sleep(1000)";
    let limits =
        "memory_bytes = '100 MiB'\nlimits.scratch_bytes = '8 MiB'\nlimits.process_count = 64";
    for user in USERS {
        let workspace = Workspace::create(user);
        let (mut command, directory) =
            wrap_in_cgroup(&workspace, &build_limited_command(&workspace, limits, script));
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
        let mut child = command.spawn().unwrap();
        let mut lines = BufReader::new(child.stdout.take().unwrap()).lines();
        // The fourth descriptor is the listing's own, so the cgroup's files are not inherited.
        assert_eq!(lines.next().unwrap().unwrap(), "['0', '1', '2', '3']");
        let service = directory.join("service-0");
        let read_setting = |name| fs::read_to_string(service.join(name)).unwrap();
        assert_eq!(["cpu.weight", "pids.max"].map(read_setting), ["33\n", "64\n"]);

        let launchers = pause_launchers(child.id());
        writeln!(child.stdin.as_ref().unwrap()).unwrap();
        wait_until("the kill", || read_setting("cgroup.procs").is_empty().then_some(()));
        let peak_bytes: u64 = read_setting("memory.peak").trim().parse().unwrap();
        assert_eq!(peak_bytes >> 20, 108);
        launchers.iter().for_each(|launcher| launcher.send_signal(Signal::CONT));
        let output = child.wait_with_output().unwrap();
        assert_eq!(output.status.code(), Some(128 + 9));
        assert_contains(&get_stderr(&output), "killed for exceeding limits.memory_bytes");
        assert!(!service.exists());
    }
}

#[test]
#[ignore = "needs cgroup v2: run `make cgroup-test`"]
fn doctor_finds_a_delegated_cgroup() {
    let workspace = Workspace::create(User::Ordinary);
    let (mut command, _) =
        wrap_in_cgroup(&workspace, Command::new(workspace.path().join("shadowtee")).arg("doctor"));
    assert_contains(&get_successful_stdout(&command.output().unwrap()), "ok       memory limit");
}

#[test]
fn doctor_warns_if_it_shares_its_cgroup() {
    let workspace = Workspace::create(User::Root);
    let output = workspace.create_command(BINARY).arg("doctor").output().unwrap();
    assert_contains(&get_successful_stdout(&output), "warning  memory limit");
}

//! A runaway process is stopped at its limits, as root and as an ordinary user.

use std::io::{BufRead, BufReader, Write};
use std::process::{Command, Output, Stdio};
use std::time::Duration;

use rustix::process::Signal;
use shadowtee_sandbox::{ProcessSpec, Sandbox};
use shadowtee_testing::processes::{ChildGuard, ProcessHandle, list_process_tree};

use crate::support::*;

pub fn build_limited_command(workspace: &Workspace, limit: &str, script: &str) -> Command {
    workspace.write_file("mounted/file", "");
    let service =
        "command = ['true']\nport = 80\nmounts = ['mounted']\nworking_directory = 'mounted'";
    workspace.write_file("shadowtee.toml", format!("[service.v2]\n{service}\nlimits.{limit}"));
    let mut command =
        workspace.create_exec_command(&["--config", "shadowtee.toml", "--service", "v2"]);
    command.args([PYTHON, "-c", script]);
    command
}

/// Stops the launchers below `parent_id`, and with them the sampling of memory.
pub fn pause_launchers(parent_id: u32) -> Vec<ProcessHandle> {
    let mut launchers = list_process_tree(parent_id);
    launchers
        .retain(|process| process.command_line.starts_with("shadowtee sandbox helper launcher"));
    assert!(!launchers.is_empty());
    launchers.iter().for_each(|launcher| launcher.send_signal(Signal::STOP));
    launchers
}

fn run_limited(limit: &str, script: &str) -> [Output; 2] {
    USERS.map(|user| {
        build_limited_command(&Workspace::create(user), limit, script).output().unwrap()
    })
}

#[test]
fn the_kernel_stops_a_runaway_process_while_every_supervisor_is_paused() {
    // The mappings stay untouched, so that the test cannot exhaust the host's memory if it fails.
    let script = "
import mmap, resource
input('ready\\n')
chunks = []
try:
    while len(chunks) < 100:
        chunks.append(mmap.mmap(-1, 100 << 20, mmap.MAP_PRIVATE))
except OSError:
    pass
print(len(chunks), len(set(resource.getrlimit(resource.RLIMIT_DATA))), flush=True)";
    for user in USERS {
        let workspace = Workspace::create(user);
        let mut command = build_limited_command(&workspace, "memory_bytes = '100 MiB'", script);
        let mut child =
            ChildGuard(command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap());
        let mut lines = BufReader::new(child.0.stdout.take().unwrap()).lines();
        assert_eq!(lines.next().unwrap().unwrap(), "ready");
        let launchers = pause_launchers(child.0.id());
        writeln!(child.0.stdin.as_ref().unwrap()).unwrap();
        // The limit is 1,224 MiB, and its soft value equals its hard one.
        assert_eq!(lines.next().unwrap().unwrap(), "12 1");
        launchers.iter().for_each(|launcher| launcher.send_signal(Signal::CONT));
        assert!(child.0.wait().unwrap().success());
    }
}

#[tokio::test]
async fn a_sandbox_keeps_working_after_its_processes_allocate_without_end() {
    let (sandbox, _events) = Sandbox::create(build_sandbox_spec("")).await.unwrap();
    let script =
        "import os\nos.fork(); os.fork()\nchunks = []\nwhile True: chunks.append(b'x' * (8 << 20))";
    let limits = Some(toml::from_str("memory_bytes = '100 MiB'\ncpu_count = 1").unwrap());
    let command = [PYTHON, "-c", script].map(String::from).into();
    let output =
        run_process(&sandbox, ProcessSpec { command, limits, ..ProcessSpec::default() }).await;
    assert_contains(&get_stderr(&output), "killed for exceeding limits.memory_bytes");
    get_successful_stdout(&run_process(&sandbox, build_shell_spec("true")).await);
    assert!(tokio::time::timeout(Duration::ZERO, sandbox.wait_for_failure()).await.is_err());
}

#[test]
fn the_memory_of_all_processes_counts_together() {
    let script = "import os, time\nos.fork(); os.fork()\ndata = b'x' * (40 << 20)\ntime.sleep(100)";
    for output in run_limited("memory_bytes = '100 MiB'", script) {
        assert_eq!(output.status.code(), Some(128 + 9));
        assert_contains(
            &get_stderr(&output),
            "killed for exceeding limits.memory_bytes (100.0 MiB)",
        );
    }
}

#[test]
fn memory_counts_after_the_main_thread_has_exited() {
    let script = "
import ctypes, os, threading, time
def allocate():
    while 'zombie' not in open(f'/proc/{os.getpid()}/status').read(): time.sleep(0.01)
    data = b'x' * (200 << 20)
    time.sleep(100)
threading.Thread(target=allocate).start()
ctypes.CDLL(None).pthread_exit(None)";
    for output in run_limited("memory_bytes = '100 MiB'", script) {
        assert_contains(&get_stderr(&output), "killed for exceeding limits.memory_bytes");
    }
}

#[test]
fn memory_that_forked_processes_share_counts_once() {
    let script = "import os, time\ndata = b'x' * (40 << 20)\nos.fork(); os.fork()\ntime.sleep(1)";
    for output in run_limited("memory_bytes = '100 MiB'", script) {
        get_successful_stdout(&output);
    }
}

#[test]
fn the_number_of_processes_is_limited() {
    let script = "
import subprocess
children = []
try:
    while len(children) < 200:
        children.append(subprocess.Popen(['sleep', '100']))
except BlockingIOError:
    print(len(children))";
    for output in run_limited("process_count = 64", script) {
        let child_count: u32 = get_successful_stdout(&output).trim().parse().unwrap();
        assert!((40..64).contains(&child_count), "{child_count}");
    }
}

#[test]
fn all_written_files_share_one_size_limit() {
    let script = "
import errno, os
for path in ['/tmp/a', '/a', '/dev/shm/a', '/usr/a', 'a', '/dev/a']:
    try:
        with open(path, 'wb', buffering=0) as file:
            for _ in range(16):
                file.write(bytes(1 << 20))
    except OSError as error:
        print(errno.errorcode[error.errno], os.path.exists(path) and os.path.getsize(path) >> 20)";
    for output in run_limited("scratch_bytes = '8 MiB'", script) {
        assert_eq!(
            get_successful_stdout(&output),
            format!("ENOSPC 7\n{}EROFS False\n", "ENOSPC 0\n".repeat(4))
        );
    }
}

#[test]
fn the_cpu_set_cannot_be_widened_and_the_worker_has_priority() {
    let script = "
import os
try:
    os.sched_setaffinity(0, range(os.cpu_count()))
except PermissionError:
    print(len(os.sched_getaffinity(0)), os.nice(0), open('/proc/self/oom_score_adj').read().strip())";
    let niceness = (rustix::process::getpriority_process(None).unwrap() + 5).min(19);
    for output in run_limited("cpu_count = 1", script) {
        assert_eq!(get_successful_stdout(&output), format!("1 {niceness} 1000\n"));
    }
}

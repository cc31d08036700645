//! A runaway process is stopped at its limits, as root and as an ordinary user.

use std::process::Output;

use crate::support::*;

fn run_limited(limit: &str, script: &str) -> [Output; 2] {
    USERS.map(|user| {
        let workspace = Workspace::create(user);
        workspace.write_file("mounted/file", "");
        let service =
            "command = ['true']\nport = 80\nmounts = ['mounted']\nworking_directory = 'mounted'";
        workspace.write_file("shadowtee.toml", format!("[service.v2]\n{service}\nlimits.{limit}"));
        let mut command =
            workspace.create_exec_command(&["--config", "shadowtee.toml", "--service", "v2"]);
        command.args([PYTHON, "-c", script]).output().unwrap()
    })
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

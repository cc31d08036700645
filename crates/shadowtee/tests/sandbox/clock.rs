//! The virtual wall clock.

use std::process::Command;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use shadowtee_sandbox::{ProcessSpec, Sandbox, SandboxSpec};

use crate::support::*;

const DAY: Duration = Duration::from_hours(24);
/// The names and the numbers on x86-64.
const TRACER_SYSCALLS: [(&str, u32); 3] =
    [("ptrace", 101), ("process_vm_readv", 310), ("process_vm_writev", 311)];

async fn create_sandbox(clock_start: SystemTime, egress_toml: &str) -> Sandbox {
    let spec = SandboxSpec { clock_start: Some(clock_start), ..build_sandbox_spec(egress_toml) };
    Sandbox::create(spec).await.unwrap().0
}

#[tokio::test]
async fn every_read_and_absolute_deadline_follows_the_clock_however_the_program_is_linked() {
    let workspace = Workspace::create(User::Root);
    let source = workspace.write_file("wall_clock.c", include_str!("programs/wall_clock.c"));
    for (compiler, option) in [("gcc", "-pie"), ("gcc", "-static"), ("musl-gcc", "-static")] {
        let program = workspace.path().join(format!("{compiler}{option}"));
        let mut command = Command::new(compiler);
        command
            .args([option, "-O2", "-Wall", "-Werror", "-pthread", "-o"])
            .args([&program, &source]);
        get_successful_stdout(&command.output().unwrap());
        // Untranslated, a deadline would expire at once in the past, and never in the future.
        for start_time in [PAST_TIME, FUTURE_TIME].map(parse_time) {
            let sandbox = create_sandbox(start_time, "").await;
            let spec = ProcessSpec {
                mounts: vec![program.clone()],
                ..build_shell_spec(&format!("exec env -i {}", program.display()))
            };
            let output = get_successful_stdout(&run_process(&sandbox, spec).await);
            let [first_second, last_second] = [start_time, sandbox.read_clock()]
                .map(|time| time.duration_since(UNIX_EPOCH).unwrap().as_secs());
            for line in output.lines() {
                let value: u64 = line.rsplit(' ').next().unwrap().parse().unwrap();
                let expected_range = if line.starts_with("read") {
                    first_second..=last_second
                } else {
                    49..=u64::MAX
                };
                assert!(expected_range.contains(&value), "{program:?}: {line}");
            }
            assert_contains(&output, "wait pthread_cond_timedwait");
        }
    }
}

#[tokio::test]
async fn the_clock_steps_both_ways_and_stops_at_its_ceiling() {
    let start_time = parse_time(PAST_TIME);
    let sandbox = create_sandbox(start_time, REDIS).await;
    let script = "date +%s.%6N; redis-cli -h cache.test -p 7000 time | paste -s -d.";
    for time in [start_time + DAY, start_time - DAY, parse_time(FUTURE_TIME)] {
        let ceiling = time + Duration::from_micros(123_456);
        sandbox.set_clock(time, Some(ceiling));
        assert!((time..=ceiling).contains(&sandbox.read_clock()));
        wait_until("the clock has stopped", || (sandbox.read_clock() == ceiling).then_some(()));
        let seconds = time.duration_since(UNIX_EPOCH).unwrap().as_secs();
        let output = run_process(&sandbox, build_shell_spec(script)).await;
        assert_eq!(get_successful_stdout(&output), format!("{seconds}.123456\n").repeat(2));
    }
    sandbox.set_clock(start_time, None);
    let expected_range = start_time + Duration::from_millis(200)..start_time + DAY;
    wait_until("the clock runs", || expected_range.contains(&sandbox.read_clock()).then_some(()));
}

#[tokio::test]
async fn without_a_start_time_the_clock_is_real_and_nothing_is_traced() {
    let (sandbox, _) = Sandbox::create(build_sandbox_spec("")).await.unwrap();
    let start_time = SystemTime::now();
    sandbox.set_clock(parse_time(PAST_TIME), None);
    assert!(sandbox.read_clock() >= start_time);
    let script = "! grep shadowtee-clock /proc/self/maps && ! date +%Y | grep 2001";
    get_successful_stdout(&run_process(&sandbox, build_shell_spec(script)).await);
}

#[tokio::test]
async fn certificates_are_valid_at_any_time() {
    let stub = "[[stub]]\nurl = 'https://flags.test/'\nbody = 'enabled'";
    for time in [PAST_TIME, FUTURE_TIME] {
        let sandbox = create_sandbox(parse_time(time), stub).await;
        let output = run_process(&sandbox, build_shell_spec("curl -sS https://flags.test/")).await;
        assert_eq!(get_successful_stdout(&output), "enabled");
    }
}

/// Returns the output of a Python program on the virtual clock, which must not depend on the user.
fn run_python_as_each_user(source: &str) -> String {
    let [root_output, ordinary_output] = USERS.map(|user| {
        let workspace = Workspace::create(user);
        let mut command = workspace.create_exec_command(&["--clock", PAST_TIME]);
        get_successful_stdout(&command.args([PYTHON, "-c", source]).output().unwrap())
    });
    assert_eq!(root_output, ordinary_output);
    root_output
}

#[test]
fn a_process_can_neither_change_the_clock_page_nor_see_the_tracer() {
    let output = run_python_as_each_user(include_str!("programs/write_clock_page.py"));
    assert_eq!(output, "succeeded: []\nprocesses: ['bwrap', 'python3']\nyear: 2001\n");
}

#[test]
fn a_program_that_cannot_open_the_clock_page_still_gets_the_virtual_time() {
    // busybox is static, so it runs without a free descriptor.
    let source = "import os, resource
resource.setrlimit(resource.RLIMIT_NOFILE, (3, 3))
os.execl('/bin/busybox', 'date', '+%Y')";
    assert_eq!(run_python_as_each_user(source), "2001\n");
}

#[test]
fn signals_job_control_and_exec_from_a_thread_work_under_the_tracer() {
    let source = "import os, signal, subprocess, threading
signal.signal(signal.SIGRTMIN + 1, lambda *_: print('real-time signal'))
signal.raise_signal(signal.SIGRTMIN + 1)
child = subprocess.Popen(['sh', '-c', 'kill -STOP $$; echo continued; kill -TERM $$'])
print('stopped', os.WIFSTOPPED(os.waitpid(child.pid, os.WUNTRACED)[1]))
threading.Event().wait(0.1)
print('still stopped', flush=True)
child.send_signal(signal.SIGCONT)
print(child.wait(), flush=True)
threading.Thread(target=os.execlp, args=['date', 'date', '+%Y']).start()
threading.Event().wait()";
    let expected = "real-time signal\nstopped True\nstill stopped\ncontinued\n-15\n2001\n";
    assert_eq!(run_python_as_each_user(source), expected);
}

#[tokio::test]
async fn threads_that_flood_the_tracer_do_not_starve_another() {
    let source = "import ctypes, os, time
SYS_TIME = 201
for _ in range(16):
    if os.fork() == 0: os.execlp('perl', 'perl', '-e', f'syscall({SYS_TIME}, 0) while 1')
time.sleep(0.2)
for _ in range(500): ctypes.CDLL(None).syscall(SYS_TIME, None)";
    let sandbox = create_sandbox(parse_time(PAST_TIME), "").await;
    let command = [PYTHON, "-c", source].map(String::from).into();
    get_successful_stdout(
        &run_process(&sandbox, ProcessSpec { command, ..Default::default() }).await,
    );
}

#[test]
fn the_exit_status_passes_through_and_an_unreadable_program_is_killed() {
    let workspace = Workspace::create(User::Ordinary);
    assert_eq!(workspace.run_script(&["--clock", PAST_TIME], "exit 7").status.code(), Some(7));
    let program = workspace.path().join("date");
    assert!(
        Command::new("install")
            .args(["-m711", "/bin/date"])
            .arg(&program)
            .status()
            .unwrap()
            .success()
    );
    let output =
        workspace.create_exec_command(&["--clock", PAST_TIME]).arg(&program).output().unwrap();
    assert_eq!((output.status.code(), &output.stdout[..]), (Some(137), &b""[..]));
    assert_contains(&get_stderr(&output), "Its executable must be readable");
}

#[test]
fn the_container_seccomp_profile_allows_tracing() {
    let profile = include_str!("../../../../deploy/security/worker-seccomp.json");
    for (name, _) in TRACER_SYSCALLS {
        assert!(!profile.contains(name), "{name}");
    }
}

#[test]
fn nothing_starts_where_tracing_is_forbidden_and_doctor_says_so() {
    let workspace = Workspace::create(User::Root);
    let wrapper = workspace.write_file("deny_syscall.py", include_str!("programs/deny_syscall.py"));
    let run_without = |syscall: u32, arguments: &[&str]| {
        let mut command = workspace.create_command(PYTHON);
        command.arg(&wrapper).arg(syscall.to_string()).arg(BINARY).args(arguments).output().unwrap()
    };
    for (name, syscall) in TRACER_SYSCALLS {
        get_successful_stdout(&run_without(syscall, &["sandbox", "exec", "--", "true"]));
        let output = run_without(syscall, &["sandbox", "exec", "--clock", PAST_TIME, "--", "date"]);
        assert!(!output.status.success() && output.stdout.is_empty(), "{name}");
        assert_contains(&get_stderr(&output), "The virtual clock needs ptrace");
        assert_contains(&get_stderr(&output), "replay.virtual_clock = false");
    }

    let run_doctor =
        || String::from_utf8(run_without(TRACER_SYSCALLS[0].1, &["doctor"]).stdout).unwrap();
    assert_contains(&run_doctor(), "The virtual clock needs ptrace");
    let config = "cluster.credentials_directory = 'credentials'\nreplay.virtual_clock = false";
    workspace.write_file("shadowtee.toml", config);
    let report = run_doctor();
    assert!(!report.contains("ptrace"), "{report}");
    assert_contains(&report, "replay.virtual_clock is false");
}

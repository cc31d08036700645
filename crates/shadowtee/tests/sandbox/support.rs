//! What the tests share.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Output};
use std::time::{Duration, SystemTime};

use shadowtee_sandbox::{Process, ProcessSpec, Sandbox, SandboxSpec};
pub use shadowtee_testing::{TIMEOUT, assert_contains, wait_until};
use tempfile::TempDir;
use tokio::io::AsyncReadExt;

pub const BINARY: &str = env!("CARGO_BIN_EXE_shadowtee");
pub const PYTHON: &str = "/usr/bin/python3";
pub const ORDINARY_ID: u32 = 4242;
pub const PAST_TIME: &str = "2001-02-03T04:05:06Z";
pub const FUTURE_TIME: &str = "2101-02-03T04:05:06Z";
pub const REDIS: &str = "
[service.cache]
command = ['redis-server', '--save', '']
port = 6379
addresses = ['cache.test:7000', '192.0.2.7:6379']";

/// Who runs `shadowtee`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum User {
    Root,
    Ordinary,
}

pub const USERS: [User; 2] = [User::Root, User::Ordinary];

/// A public directory from which either user can run the binary.
pub struct Workspace {
    directory: TempDir,
    pub user: User,
}

impl Workspace {
    pub fn create(user: User) -> Self {
        assert!(rustix::process::geteuid().is_root(), "the sandbox tests must run as root");
        let directory = TempDir::with_prefix_in("sandbox-test-", "/tmp").unwrap();
        set_mode(directory.path(), 0o777);
        let binary = directory.path().join("shadowtee");
        let is_public = fs::metadata(BINARY).unwrap().permissions().mode() & 0o005 == 0o005;
        if !is_public || fs::hard_link(BINARY, &binary).is_err() {
            // A descriptor open for writing in this process would leak to other tests' children
            // and make the binary busy.
            let status = Command::new("install").arg(BINARY).arg(&binary).status().unwrap();
            assert!(status.success());
        }
        Self { directory, user }
    }

    pub fn path(&self) -> &Path {
        self.directory.path()
    }

    /// Writes a public file, creating public directories for it.
    pub fn write_file(&self, name: &str, contents: impl AsRef<[u8]>) -> PathBuf {
        let path = self.path().join(name);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        for directory in path.ancestors().skip(1).take_while(|&parent| parent != self.path()) {
            set_mode(directory, 0o777);
        }
        fs::write(&path, contents).unwrap();
        set_mode(&path, 0o755);
        path
    }

    /// Returns a command that runs on the host as the workspace's user.
    pub fn create_command(&self, program: impl AsRef<std::ffi::OsStr>) -> Command {
        let mut command = Command::new(program);
        command.current_dir(self.path());
        if self.user == User::Ordinary {
            command.uid(ORDINARY_ID).gid(ORDINARY_ID);
        }
        command
    }

    /// Returns `shadowtee sandbox exec` with `options`, up to and including `--`.
    pub fn create_exec_command(&self, options: &[&str]) -> Command {
        let mut command = self.create_command(self.path().join("shadowtee"));
        command.args(["sandbox", "exec"]).args(options).arg("--");
        command
    }

    pub fn run_script(&self, options: &[&str], script: &str) -> Output {
        self.create_exec_command(options).args(["sh", "-c", script]).output().unwrap()
    }
}

pub fn set_mode(path: &Path, mode: u32) {
    fs::set_permissions(path, fs::Permissions::from_mode(mode)).unwrap();
}

#[track_caller]
pub fn get_successful_stdout(output: &Output) -> String {
    let stdout = String::from_utf8_lossy(&output.stdout);
    assert!(output.status.success(), "{}\n{stdout}\n{}", output.status, get_stderr(output));
    stdout.into_owned()
}

pub fn get_stderr(output: &Output) -> String {
    String::from_utf8_lossy(&output.stderr).into_owned()
}

pub fn parse_time(text: &str) -> SystemTime {
    humantime::parse_rfc3339(text).unwrap()
}

pub fn build_sandbox_spec(egress_toml: &str) -> SandboxSpec {
    let egress = toml::from_str(egress_toml).unwrap();
    SandboxSpec { helper_program: BINARY.into(), egress, ..SandboxSpec::default() }
}

pub fn build_timer_spec(egress_toml: &str) -> SandboxSpec {
    let clock_start = Some(parse_time(PAST_TIME));
    SandboxSpec { clock_start, has_virtual_timers: true, ..build_sandbox_spec(egress_toml) }
}

/// Advances a frozen sandbox from deadline to deadline, until it is idle and either `is_finished` returns
/// true or `max_duration` has passed. Returns the virtual time that has passed.
pub async fn step_until(
    sandbox: &Sandbox,
    max_duration: Duration,
    mut is_finished: impl FnMut() -> bool,
) -> Duration {
    let mut elapsed = Duration::ZERO;
    loop {
        assert!(sandbox.wait_until_idle(TIMEOUT).await, "busy after {elapsed:?}");
        if is_finished() || elapsed == max_duration {
            return elapsed;
        }
        let step = sandbox.get_next_deadline().unwrap_or(Duration::MAX).min(max_duration - elapsed);
        assert!(!step.is_zero(), "a timer is due in an idle sandbox");
        sandbox.advance_time(step).await;
        elapsed += step;
    }
}

pub fn is_readable(descriptor: impl std::os::fd::AsFd) -> bool {
    rustix::io::ioctl_fionread(descriptor).unwrap() > 0
}

pub fn build_shell_spec(script: &str) -> ProcessSpec {
    ProcessSpec { command: ["sh", "-c", script].map(String::from).into(), ..ProcessSpec::default() }
}

/// Starts a Python program and waits for its first byte of output.
pub async fn start_python(sandbox: &Sandbox, source: &str) -> Process {
    let command = [PYTHON, "-u", "-c", source].map(String::from).into();
    let spec = ProcessSpec {
        command,
        pipes_stdin: true,
        follows_virtual_timers: true,
        ..ProcessSpec::default()
    };
    let mut process = sandbox.spawn_process(spec).await.unwrap();
    process.take_stdout().unwrap().read_u8().await.unwrap();
    process
}

/// Runs a process to its end and returns its output.
pub async fn run_process(sandbox: &Sandbox, spec: ProcessSpec) -> Output {
    let mut process = sandbox.spawn_process(spec).await.unwrap();
    let (mut stdout_pipe, mut stderr_pipe) =
        (process.take_stdout().unwrap(), process.take_stderr().unwrap());
    let (mut stdout, mut stderr) = (Vec::new(), Vec::new());
    let run = async {
        tokio::try_join!(
            process.wait(),
            stdout_pipe.read_to_end(&mut stdout),
            stderr_pipe.read_to_end(&mut stderr)
        )
    };
    let (status, ..) = tokio::time::timeout(TIMEOUT, run).await.unwrap().unwrap();
    Output { status, stdout, stderr }
}

use std::fs::File;
use std::path::PathBuf;
use std::process::Command;

use parking_lot::{Mutex, MutexGuard};
use serde_json::Value;
use shadowtee_config::Config;
use shadowtee_testing::processes::ChildGuard;
use shadowtee_testing::{run_expecting, wait_until};
use tempfile::TempDir;

pub const BINARY: &str = env!("CARGO_BIN_EXE_shadowtee");

/// One demo at a time, so that two cores can keep up with its traffic.
static DEMO_LOCK: Mutex<()> = Mutex::new(());

/// A demo process with its files in a known directory.
pub struct Demo {
    pub process: ChildGuard,
    pub directory: TempDir,
    _lock: MutexGuard<'static, ()>,
}

impl Demo {
    pub fn start(arguments: &[&str]) -> Self {
        let lock = DEMO_LOCK.lock();
        let directory = TempDir::with_prefix("shadowtee-test-").unwrap();
        let mut command = Command::new(BINARY);
        command.arg("demo").args(arguments).arg("--directory").arg(directory.path().join("demo"));
        command.stdout(File::create(directory.path().join("stdout")).unwrap());
        command.stderr(File::create(directory.path().join("stderr")).unwrap());
        Self { process: ChildGuard(command.spawn().unwrap()), directory, _lock: lock }
    }

    pub fn read_output(&self, stream: &str) -> String {
        std::fs::read_to_string(self.directory.path().join(stream)).unwrap()
    }

    /// Waits until the demo's progress output satisfies `predicate`.
    pub fn wait_for_progress(&mut self, predicate: impl Fn(&str) -> bool) {
        wait_until("the demo progresses", || {
            let has_exited = self.process.0.try_wait().unwrap().is_some();
            let progress = self.read_output("stderr");
            assert!(!has_exited, "the demo exited:\n{progress}{}", self.read_output("stdout"));
            predicate(&progress).then_some(())
        });
    }

    fn get_config_path(&self) -> PathBuf {
        self.directory.path().join("demo/shadow/shadowtee.toml")
    }

    pub fn load_config(&self) -> Config {
        Config::load(&self.get_config_path()).unwrap()
    }

    pub fn build_command(&self, arguments: &[&str]) -> Command {
        let mut command = Command::new(BINARY);
        command.args(arguments).env("SHADOWTEE_CONFIG", self.get_config_path());
        command
    }

    pub fn read_json(&self, arguments: &[&str]) -> Value {
        let output = self.build_command(arguments).arg("--json").output().unwrap();
        assert!(output.status.success(), "{arguments:?}: {output:?}");
        serde_json::from_slice(&output.stdout).unwrap()
    }
}

#[expect(clippy::print_stderr, reason = "the test harness shows it after a failure")]
impl Drop for Demo {
    fn drop(&mut self) {
        if std::thread::panicking() {
            let progress = std::fs::read_to_string(self.directory.path().join("stderr"));
            eprintln!("--- the demo's stderr\n{}", progress.unwrap_or_default());
        }
    }
}

/// Returns the status and body of a response.
pub fn fetch(url: &str, arguments: &[&str]) -> (u16, String) {
    let mut command = Command::new("curl");
    command.args([
        "--silent",
        "--show-error",
        "--noproxy",
        "*",
        "--write-out",
        "\n%{http_code}",
        url,
    ]);
    let output = run_expecting(0, command.args(arguments));
    let (body, status) = output.rsplit_once('\n').unwrap();
    (status.parse().unwrap(), body.into())
}

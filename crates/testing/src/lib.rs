//! Support code for the tests that run real processes.

pub mod output;
pub mod processes;
pub mod tools;

use std::fs::OpenOptions;
use std::io::Write;
use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::process::{Command, Output};
use std::time::{Duration, Instant};

/// How long a test waits for anything. It is generous, because the machine may be small and busy.
pub const TIMEOUT: Duration = Duration::from_secs(180);
/// The interpreter of the tests' services, which is also visible in a sandbox.
pub const PYTHON: &str = "/usr/bin/python3";
const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// Calls `poll` until it returns a value. Panics after [`TIMEOUT`].
#[track_caller]
pub fn wait_until<T>(description: &str, mut poll: impl FnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + TIMEOUT;
    loop {
        if let Some(value) = poll() {
            return value;
        }
        assert!(Instant::now() < deadline, "timeout while waiting until {description}");
        std::thread::sleep(POLL_INTERVAL);
    }
}

/// Calls `poll` until it succeeds. Panics with its last error after [`TIMEOUT`].
pub async fn wait_until_ok<T>(mut poll: impl AsyncFnMut() -> Result<T, String>) -> T {
    let deadline = Instant::now() + TIMEOUT;
    loop {
        match poll().await {
            Ok(value) => return value,
            Err(error) => assert!(Instant::now() < deadline, "timed out: {error}"),
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// Panics unless `text` contains `expected`.
#[track_caller]
pub fn assert_contains(text: &str, expected: &str) {
    assert!(text.contains(expected), "{expected:?} is not in:\n{text}");
}

/// Removes `selector` from each list in the text of `policy`.
pub fn remove_selector(policy: &str, selector: &str) -> String {
    policy.replace(&format!("\"{selector}\","), "").replace(&format!("\"{selector}\"]"), "]")
}

/// Runs `command`, and panics unless it exits with `expected_status`. Returns its standard output
/// followed by its standard error.
#[track_caller]
pub fn run_expecting(expected_status: i32, command: &mut Command) -> String {
    let Output { status, stdout, stderr } = command.output().unwrap();
    let text = String::from_utf8_lossy(&[stdout, stderr].concat()).into_owned();
    assert_eq!(status.code(), Some(expected_status), "{command:?} printed:\n{text}");
    text
}

/// Returns a free port on a random loopback address, which no outgoing connection takes while its
/// server is down.
pub fn allocate_address() -> SocketAddr {
    let host =
        Ipv4Addr::new(127, rand::random_range(1..255), rand::random(), rand::random_range(2..255));
    TcpListener::bind((host, 0)).unwrap().local_addr().unwrap()
}

/// Creates or replaces `masking.key` in `directory` with the key that all tests share. Under a
/// random key, a token can equal a value that a test expects to be absent.
pub fn write_fixed_key(directory: &Path) {
    let mut options = OpenOptions::new();
    options.write(true).create(true).truncate(true).mode(0o600);
    let mut file = options.open(directory.join("masking.key")).unwrap();
    file.write_all(include_bytes!("../../../tests/harness/fixed.key")).unwrap();
}

/// Formats the table `[service.NAME]` for a Python script that listens on `LISTEN_ADDRESS`.
pub fn format_python_service(name: &str, script: &str, environment: &[(&str, &str)]) -> String {
    let mut table = format!(
        "[service.{name}]
         command = ['{PYTHON}', '{script}']
         mounts = ['{script}']
         port = 8080
         environment.LISTEN_ADDRESS = '127.0.0.1:8080'\n"
    );
    table.extend(environment.iter().map(|(key, value)| format!("environment.{key} = '{value}'\n")));
    table
}

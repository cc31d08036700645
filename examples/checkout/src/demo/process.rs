//! Child processes that cannot outlive this one, and free ports for them.

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::fs::File;
use std::net::{Ipv4Addr, TcpListener};
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use rustix::process::{Pid, Signal, kill_process};
use tokio::process::{Child, Command};
use tokio::time::{Instant, sleep, timeout};

const STARTUP_TIMEOUT: Duration = Duration::from_secs(60);
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(30);

/// Builds a command for `program`, which the kernel kills when the spawning thread ends. It runs
/// in its own process group, so that Ctrl-C reaches only the demo, which stops things in order.
pub fn build_command(program: impl AsRef<OsStr>, user_id: Option<u32>) -> Command {
    let mut command = Command::new("setpriv");
    if let Some(id) = user_id {
        command.args([format!("--reuid={id}"), format!("--regid={id}"), "--clear-groups".into()]);
    }
    command.args(["--pdeathsig=KILL", "--"]).arg(program);
    command.stdin(Stdio::null()).process_group(0).kill_on_drop(true);
    command
}

/// Runs `command` to completion and returns its standard output.
pub async fn read_output(command: &mut Command) -> anyhow::Result<String> {
    let output = command.output().await.context("cannot run setpriv (package util-linux)")?;
    ensure!(
        output.status.success(),
        "{:?} ended with {}:\n{}",
        command
            .as_std()
            .get_args()
            .skip_while(|argument| *argument != "--")
            .skip(1)
            .collect::<Vec<_>>(),
        output.status,
        String::from_utf8_lossy(&output.stderr),
    );
    Ok(String::from_utf8(output.stdout)?)
}

/// A server whose standard error goes to a file.
pub struct Server {
    pub child: Child,
    log_path: PathBuf,
}

impl Server {
    pub fn spawn(command: &mut Command, log_path: PathBuf) -> anyhow::Result<Self> {
        let child = command.stderr(File::create(&log_path)?).spawn()?;
        Ok(Self { child, log_path })
    }

    /// Waits until `is_ready` returns true. Fails with the server's log if it exits first.
    pub async fn wait_until(&mut self, is_ready: impl AsyncFn() -> bool) -> anyhow::Result<()> {
        let deadline = Instant::now() + STARTUP_TIMEOUT;
        while !is_ready().await {
            if self.child.try_wait()?.is_some() || Instant::now() > deadline {
                bail!("a server did not start. {}", self.read_log());
            }
            sleep(Duration::from_millis(20)).await;
        }
        Ok(())
    }

    pub async fn wait_for_port(&mut self, port: u16) -> anyhow::Result<()> {
        let address = (Ipv4Addr::LOCALHOST, port);
        self.wait_until(async || tokio::net::TcpStream::connect(address).await.is_ok()).await
    }

    pub fn read_log(&self) -> String {
        let content = std::fs::read_to_string(&self.log_path).unwrap_or_default();
        format!("{}:\n{content}", self.log_path.display())
    }

    /// Interrupts the server and waits for it. One that does not exit is killed.
    pub async fn stop(mut self) {
        let pid = self.child.id().and_then(|id| Pid::from_raw(id as i32));
        if pid.is_some_and(|pid| kill_process(pid, Signal::INT).is_ok()) {
            drop(timeout(SHUTDOWN_TIMEOUT, self.child.wait()).await);
        }
    }
}

/// Free ports by name. They lie below the ephemeral range, so no outgoing connection takes one
/// before its server binds it.
#[derive(Default)]
pub struct Ports(BTreeMap<String, u16>);

impl Ports {
    /// Returns the port called `name`, choosing it at the first call.
    pub fn get(&mut self, name: &str) -> u16 {
        while !self.0.contains_key(name) {
            let port = rand::random_range(10_000..32_000);
            let is_taken = self.0.values().any(|&taken| taken == port);
            if !is_taken && TcpListener::bind((Ipv4Addr::LOCALHOST, port)).is_ok() {
                self.0.insert(name.into(), port);
            }
        }
        self.0[name]
    }

    pub fn get_address(&mut self, name: &str) -> String {
        format!("127.0.0.1:{}", self.get(name))
    }

    pub fn get_url(&mut self, name: &str) -> String {
        format!("http://{}", self.get_address(name))
    }
}

/// Reads a JSON Lines file.
pub fn read_json_lines<T: serde::de::DeserializeOwned>(path: &Path) -> anyhow::Result<Vec<T>> {
    let content = std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    Ok(serde_json::Deserializer::from_slice(&content).into_iter().collect::<Result<_, _>>()?)
}

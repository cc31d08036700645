//! Every configured node as a child process, restarted when it exits.

use std::fs::File;
use std::io::{Read, Seek, SeekFrom};
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, bail};
use rustix::process::{Pid, Signal};
use serde_json::{Value, json};
use shadowtee_config::Config;
use shadowtee_logging::print_diagnostic;
use tokio::process::{Child, Command};
use tokio::time::{sleep, timeout};

const POLL_INTERVAL: Duration = Duration::from_millis(50);
const RESTART_INTERVAL: Duration = Duration::from_secs(1);
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(10);
const SNAPSHOT_ROLE: &str = "snapshot";
const LOG_TAIL_BYTES: u64 = 2000;

struct Node {
    role: &'static str,
    name: String,
    log_path: PathBuf,
    child: Child,
}

/// The nodes in the order of their start. Dropping it kills them.
pub struct Nodes {
    config_path: PathBuf,
    nodes: Vec<Node>,
}

impl Nodes {
    /// Starts the nodes of `config` that `selection` names by role and name.
    pub fn spawn<'a>(
        config: &Config,
        config_path: &Path,
        selection: impl Iterator<Item = (&'static str, &'a str)>,
    ) -> anyhow::Result<Self> {
        let log_directory = config.cluster.data_directory.join("output");
        // `spawn_node` reports a log file that cannot be opened.
        let _ = std::fs::create_dir_all(&log_directory);
        let mut nodes = Vec::new();
        for (role, name) in selection {
            let log_path = log_directory.join(format!("{role}.{name}.log"));
            let child = spawn_node(role, name, config_path, &log_path)?;
            nodes.push(Node { role, name: name.into(), log_path, child });
        }
        Ok(Self { config_path: config_path.into(), nodes })
    }

    /// Adds `snapshot serve`, which would otherwise race with the first snapshot.
    pub fn spawn_snapshot_node(&mut self, config: &Config) -> anyhow::Result<()> {
        let log_path = config.cluster.data_directory.join("output/snapshot.log");
        let child = spawn_node(SNAPSHOT_ROLE, "serve", &self.config_path, &log_path)?;
        self.nodes.push(Node { role: SNAPSHOT_ROLE, name: "serve".into(), log_path, child });
        Ok(())
    }

    pub fn describe(&self) -> Vec<Value> {
        let describe_node = |node: &Node| json!({ "role": node.role, "name": node.name, "pid": node.child.id(), "output": node.log_path });
        self.nodes.iter().map(describe_node).collect()
    }

    /// Runs `task`. Fails, with the end of the node's output, as soon as a node has exited.
    pub async fn watch_during<T>(
        &mut self,
        task: impl Future<Output = anyhow::Result<T>>,
    ) -> anyhow::Result<T> {
        tokio::select! {
            result = task => result,
            result = self.wait_for_exit() => result,
        }
    }

    async fn wait_for_exit<T>(&mut self) -> anyhow::Result<T> {
        loop {
            for Node { role, name, log_path, child } in &mut self.nodes {
                if let Some(status) = child.try_wait()? {
                    bail!(
                        "{role} {name} ended with {status}. From {}:\n{}",
                        log_path.display(),
                        read_tail(log_path).unwrap_or_else(|error| error.to_string())
                    );
                }
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    pub async fn restart_forever(&mut self) -> anyhow::Result<()> {
        loop {
            sleep(RESTART_INTERVAL).await;
            for Node { role, name, log_path, child } in &mut self.nodes {
                if let Some(status) = child.try_wait()? {
                    *child = spawn_node(role, name, &self.config_path, log_path)?;
                    print_diagnostic!(
                        "Restarted {role} {name}, which ended with {status}: see {}",
                        log_path.display()
                    );
                }
            }
        }
    }

    /// Stops the roles in reverse order, so that the log outlives the nodes that write to it.
    pub async fn stop(mut self) {
        for nodes in self.nodes.chunk_by_mut(|left, right| left.role == right.role).rev() {
            for pid in nodes.iter().filter_map(|node| Pid::from_raw(node.child.id()? as i32)) {
                // It fails only if the node has already exited.
                let _ = rustix::process::kill_process(pid, Signal::TERM);
            }
            for node in nodes {
                if timeout(SHUTDOWN_TIMEOUT, node.child.wait()).await.is_err() {
                    print_diagnostic!("Killing {} {}, which did not stop", node.role, node.name);
                    let _ = node.child.kill().await;
                }
            }
        }
    }
}

fn spawn_node(
    role: &str,
    name: &str,
    config_path: &Path,
    log_path: &Path,
) -> anyhow::Result<Child> {
    let arguments = if role == SNAPSHOT_ROLE { &[role, name][..] } else { &[role, "--name", name] };
    let mut command = build_own_command(arguments, config_path)?;
    match File::options().create(true).append(true).open(log_path) {
        Ok(output) => command.stdout(output.try_clone()?).stderr(output),
        Err(error) => {
            tracing::warn!(%error, path = %log_path.display(), "{role} {name} has no log file");
            command.stdout(Stdio::null()).stderr(Stdio::null())
        }
    };
    command.spawn().with_context(|| format!("cannot start {role} {name}"))
}

/// Builds a `shadowtee` command that the kernel kills when the calling thread ends. It has its own
/// process group, so that Ctrl-C reaches only `up`.
#[allow(unsafe_code)]
pub fn build_own_command(arguments: &[&str], config_path: &Path) -> anyhow::Result<Command> {
    let mut command = Command::new(std::env::current_exe()?);
    command.args(arguments).arg("--config").arg(config_path);
    command.stdin(Stdio::null()).process_group(0).kill_on_drop(true);
    let parent = rustix::process::getpid();
    let die_with_parent = move || {
        rustix::process::set_parent_process_death_signal(Some(Signal::KILL))?;
        let is_orphan = rustix::process::getppid() != Some(parent);
        if is_orphan { Err(std::io::ErrorKind::Interrupted.into()) } else { Ok(()) }
    };
    // SAFETY: the closure makes two system calls, and neither allocates nor takes a lock.
    unsafe { command.pre_exec(die_with_parent) };
    Ok(command)
}

fn read_tail(path: &Path) -> std::io::Result<String> {
    let (mut file, mut bytes) = (File::open(path)?, Vec::new());
    file.seek(SeekFrom::Start(file.metadata()?.len().saturating_sub(LOG_TAIL_BYTES)))?;
    file.read_to_end(&mut bytes)?;
    Ok(String::from_utf8_lossy(&bytes).into_owned())
}

//! Every configured node as a child process, restarted when it exits.

use std::convert::Infallible;
use std::fs::File;
use std::io::{Read, Seek, SeekFrom};
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, bail};
use futures::FutureExt;
use rustix::process::{Pid, Signal};
use serde_json::{Value, json};
use shadowtee_config::Config;
use shadowtee_logging::print_diagnostic;
use tokio::process::{Child, Command};
use tokio::signal::unix::{Signal as SignalStream, SignalKind, signal};
use tokio::time::{sleep, timeout};

const RESTART_INTERVAL: Duration = Duration::from_secs(1);
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(10);
const SNAPSHOT_ROLE: &str = "snapshot";
const PROXY_ROLES: [&str; 2] = ["gateway", "recorder"];
const LOG_TAIL_BYTES: u64 = 2000;

struct Node {
    role: &'static str,
    name: String,
    log_path: PathBuf,
    child: Child,
    has_restarted: bool,
}

impl Node {
    /// Fails if the node has exited again after a restart.
    fn check_restarted_process(&mut self) -> anyhow::Result<()> {
        let Self { role, name, log_path, child, has_restarted } = self;
        match child.try_wait()? {
            Some(status) if *has_restarted => bail!(
                "{role} {name} ended with {status}. From {}:\n{}",
                log_path.display(),
                read_tail(log_path).unwrap_or_else(|error| error.to_string())
            ),
            _ => Ok(()),
        }
    }
}

/// The nodes in the order of their start. Dropping it kills them.
pub struct Nodes {
    config_path: PathBuf,
    nodes: Vec<Node>,
    /// The longest of any proxy.
    drain_timeout: Duration,
    /// Each proxy sends one at its first connection.
    connection_signals: SignalStream,
    has_clients: bool,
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
        let gateways = config.gateways.values().map(|gateway| &gateway.proxy);
        let proxies = gateways.chain(config.recorders.values().map(|recorder| &recorder.proxy));
        let mut nodes = Self {
            config_path: config_path.into(),
            nodes: Vec::new(),
            drain_timeout: proxies.map(|proxy| proxy.drain_timeout).max().unwrap_or_default(),
            connection_signals: signal(SignalKind::user_defined1())?,
            has_clients: false,
        };
        for (role, name) in selection {
            nodes.add_node(role, name, log_directory.join(format!("{role}.{name}.log")))?;
        }
        Ok(nodes)
    }

    /// Adds `snapshot serve` if it is missing. At the start, it would race with the first snapshot.
    pub fn spawn_snapshot_node(&mut self, config: &Config) -> anyhow::Result<()> {
        if self.nodes.iter().any(|node| node.role == SNAPSHOT_ROLE) {
            return Ok(());
        }
        let log_path = config.cluster.data_directory.join("output/snapshot.log");
        self.add_node(SNAPSHOT_ROLE, "serve", log_path)
    }

    fn add_node(
        &mut self,
        role: &'static str,
        name: &str,
        log_path: PathBuf,
    ) -> anyhow::Result<()> {
        let child = spawn_node(role, name, &self.config_path, &log_path)?;
        self.nodes.push(Node { role, name: name.into(), log_path, child, has_restarted: false });
        Ok(())
    }

    /// Whether a gateway or a recorder has accepted a connection. From then on, production depends
    /// on them, and no failure of another node may stop them.
    pub fn has_clients(&mut self) -> bool {
        self.has_clients |= self.connection_signals.recv().now_or_never().is_some();
        self.has_clients
    }

    pub fn describe(&self) -> Vec<Value> {
        let describe_node = |node: &Node| json!({ "role": node.role, "name": node.name, "pid": node.child.id(), "output": node.log_path });
        self.nodes.iter().map(describe_node).collect()
    }

    /// Runs `task`, and restarts the nodes that exit. Unless the proxies have clients, it fails with
    /// the end of a node's output when that node exits a second time.
    pub async fn watch_during<T>(
        &mut self,
        task: impl Future<Output = anyhow::Result<T>>,
    ) -> anyhow::Result<T> {
        let watch = async {
            loop {
                sleep(RESTART_INTERVAL).await;
                if !self.has_clients() {
                    self.nodes.iter_mut().try_for_each(Node::check_restarted_process)?;
                }
                self.restart_exited_nodes();
            }
        };
        tokio::select! {
            result = task => result,
            result = watch => result,
        }
    }

    pub async fn restart_forever(&mut self) -> Infallible {
        loop {
            sleep(RESTART_INTERVAL).await;
            self.restart_exited_nodes();
        }
    }

    /// A node that cannot be started is tried again at the next call.
    fn restart_exited_nodes(&mut self) {
        for Node { role, name, log_path, child, has_restarted } in &mut self.nodes {
            let Ok(Some(status)) = child.try_wait() else { continue };
            *has_restarted = true;
            match spawn_node(role, name, &self.config_path, log_path) {
                Ok(new_child) => {
                    *child = new_child;
                    print_diagnostic!(
                        "Restarted {role} {name}, which ended with {status}: see {}",
                        log_path.display()
                    );
                }
                Err(error) => print_diagnostic!("Problem: {error:#}"),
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
                let is_proxy = PROXY_ROLES.contains(&node.role);
                let drain_timeout = if is_proxy { self.drain_timeout } else { Duration::ZERO };
                if timeout(drain_timeout.saturating_add(SHUTDOWN_TIMEOUT), node.child.wait())
                    .await
                    .is_err()
                {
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
    let mut command = build_own_command(arguments, config_path);
    if PROXY_ROLES.contains(&role) {
        command.arg("--notify-parent");
    }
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
pub fn build_own_command(arguments: &[&str], config_path: &Path) -> Command {
    // An upgrade may have replaced the program's file, and nodes of two releases refuse each other.
    let mut command = Command::new("/proc/self/exe");
    command.arg0(std::env::args_os().next().unwrap_or_default());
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
    command
}

fn read_tail(path: &Path) -> std::io::Result<String> {
    let (mut file, mut bytes) = (File::open(path)?, Vec::new());
    file.seek(SeekFrom::Start(file.metadata()?.len().saturating_sub(LOG_TAIL_BYTES)))?;
    file.read_to_end(&mut bytes)?;
    Ok(String::from_utf8_lossy(&bytes).into_owned())
}

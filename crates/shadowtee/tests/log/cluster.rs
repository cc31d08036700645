//! Starts, signals and observes the processes of one cluster.

use std::collections::BTreeMap;
use std::fs::File;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Output};

use rustix::process::{Pid, Signal, kill_process};
use shadowtee_capture::ShardId;
use shadowtee_cluster::{ClusterStatus, ControllerClient};
use shadowtee_config::Config;
use shadowtee_log::{Ledger, LogClient};
use shadowtee_rpc::{Role, Transport, write_credentials_directory};
use shadowtee_tee::{Tee, TeeOptions};
use shadowtee_testing::{allocate_address, wait_until_ok, write_fixed_key};
use tempfile::TempDir;

pub const LOG_NODES: [&str; 3] = ["log-1", "log-2", "log-3"];
const AGENTS: [&str; 3] = ["agent-1", "agent-2", "agent-3"];

pub struct Cluster {
    pub config: Config,
    /// Has the admin role.
    pub log: LogClient,
    /// The `shadowtee` binary.
    pub program: PathBuf,
    /// The command that precedes a node's own, such as `unshare --time`.
    pub wrappers: BTreeMap<String, Vec<String>>,
    /// The configuration file of a node that does not use `shadowtee.toml`.
    pub config_overrides: BTreeMap<String, PathBuf>,
    processes: BTreeMap<String, Child>,
    directory: TempDir,
}

impl Cluster {
    /// Writes the files of a cluster, and starts nothing. `settings` continues `[cluster]`.
    pub fn create(settings: &str, policy: &str) -> Self {
        let directory = tempfile::Builder::new().prefix("shadowtee-log-").tempdir().unwrap();
        let mut text = format!(
            "capture.session_key.cookie = 'session'\n\
             controller.controller-1.address = '{}'\n",
            allocate_address()
        );
        text.extend(
            LOG_NODES.map(|name| format!("log.{name}.address = '{}'\n", allocate_address())),
        );
        text.extend(AGENTS.map(|name| format!("agent.{name}.idle_priority = false\n")));
        text += &format!("[cluster]\ncredentials_directory = 'credentials'\n{settings}");
        let path = directory.path();
        std::fs::write(path.join("shadowtee.toml"), text).unwrap();
        std::fs::write(path.join("policy.toml"), policy).unwrap();
        write_fixed_key(path);
        write_credentials_directory(&path.join("credentials")).unwrap();
        let config = Config::load(&path.join("shadowtee.toml")).unwrap();
        Self {
            log: create_client(&config, Role::Admin),
            config,
            program: env!("CARGO_BIN_EXE_shadowtee").into(),
            wrappers: BTreeMap::new(),
            config_overrides: BTreeMap::new(),
            processes: BTreeMap::new(),
            directory,
        }
    }

    /// Starts the log and the controller, and activates the policy.
    pub async fn start(&mut self) {
        LOG_NODES.iter().chain(&["controller-1"]).for_each(|name| self.spawn(name));
        self.apply_settings().await;
    }

    pub async fn apply_settings(&self) {
        wait_until_ok(async || {
            let output = self.run(&["apply"]).await;
            output.status.success().then_some(()).ok_or(format!("{output:?}"))
        })
        .await;
    }

    pub fn path(&self) -> &Path {
        self.directory.path()
    }

    /// Changes `shadowtee.toml` for the processes that start later.
    pub fn edit_config(&self, edit: impl FnOnce(String) -> String) {
        let path = self.path().join("shadowtee.toml");
        std::fs::write(&path, edit(std::fs::read_to_string(&path).unwrap())).unwrap();
    }

    /// Applies the edits of `shadowtee.toml` to `config` and `log`.
    pub fn reload_config(&mut self) {
        self.config = Config::load(&self.path().join("shadowtee.toml")).unwrap();
        self.log = create_client(&self.config, Role::Admin);
    }

    /// Starts the node `ROLE-NUMBER`.
    pub fn spawn(&mut self, name: &str) {
        let config_path = self.config_overrides.get(name).cloned();
        let output = File::options().create(true).append(true).open(self.get_output_path(name));
        let child = Command::new("setpriv")
            .args(["--pdeathsig", "KILL"])
            .args(self.wrappers.get(name).into_iter().flatten())
            .arg(&self.program)
            .args([name.split_once('-').unwrap().0, "--name", name])
            .arg("--config")
            .arg(config_path.unwrap_or_else(|| self.path().join("shadowtee.toml")))
            .stderr(output.unwrap())
            .spawn();
        assert!(self.processes.insert(name.into(), child.unwrap()).is_none(), "{name} is running");
    }

    pub fn get_output_path(&self, name: &str) -> PathBuf {
        self.path().join(format!("{name}.stderr"))
    }

    pub fn get_process_id(&self, name: &str) -> u32 {
        self.processes[name].id()
    }

    pub fn signal(&self, name: &str, signal: Signal) {
        kill_process(Pid::from_child(&self.processes[name]), signal).unwrap();
    }

    /// Sends `signal` to a node that must still be running, and waits for its exit.
    pub fn stop(&mut self, name: &str, signal: Signal) -> std::process::ExitStatus {
        assert_eq!(
            self.processes.get_mut(name).unwrap().try_wait().unwrap(),
            None,
            "{name} exited"
        );
        self.signal(name, signal);
        self.processes.remove(name).unwrap().wait().unwrap()
    }

    pub fn wait_for_exit(&mut self, name: &str) -> std::process::ExitStatus {
        let process = self.processes.get_mut(name).unwrap();
        let status = shadowtee_testing::wait_until("the exit", || process.try_wait().unwrap());
        self.processes.remove(name);
        status
    }

    /// Runs a command of the CLI.
    pub async fn run(&self, arguments: &[&str]) -> Output {
        let mut command = tokio::process::Command::new(&self.program);
        command.args(arguments).current_dir(self.path()).output().await.unwrap()
    }

    /// Starts the agent `name`, and a tee in this process that is ready to copy.
    pub async fn start_host(&mut self, name: &str) -> Tee {
        self.spawn(name);
        let tee = Tee::start(TeeOptions::new("tee", self.config.get_agent_socket(name))).unwrap();
        wait_until_ok(async || tee.is_ready().then_some(()).ok_or("the tee is not ready".into()))
            .await;
        tee
    }

    /// Returns what `shadowtee status` shows.
    pub async fn get_status(&self) -> ClusterStatus {
        let credentials = self.config.cluster.credentials_directory.as_deref();
        let client =
            ControllerClient::new(&self.config, &Transport::new(Role::Admin, credentials).unwrap());
        wait_until_ok(async || client.get_status().await.map_err(|error| error.to_string())).await
    }

    pub async fn get_leader(&self, shard: ShardId) -> String {
        wait_until_ok(async || {
            self.log.get_shard_status(shard).await.map_err(|error| error.to_string())
        })
        .await
        .health
        .leader
    }

    /// Returns the first ledger that meets `condition`. Every ledger must balance.
    pub async fn wait_for_ledger(&self, condition: impl Fn(&Ledger) -> bool) -> Ledger {
        wait_until_ok(async || {
            let ledger = self.log.get_ledger().await.map_err(|error| error.to_string())?;
            assert!(ledger.cluster.is_balanced(), "{ledger:#?}");
            assert!(ledger.runs.values().all(|run| run.is_balanced()), "{ledger:#?}");
            if condition(&ledger) { Ok(ledger) } else { Err(format!("{ledger:#?}")) }
        })
        .await
    }

    /// Returns the ledger once it has exactly `request_count` requests and none is in flight.
    pub async fn wait_for_requests(&self, request_count: u64) -> Ledger {
        self.wait_for_ledger(|ledger| {
            ledger.cluster.copied == request_count && ledger.cluster.in_flight == 0
        })
        .await
    }
}

pub fn create_client(config: &Config, role: Role) -> LogClient {
    let transport = Transport::new(role, config.cluster.credentials_directory.as_deref());
    LogClient::new(&transport.unwrap(), config)
}

impl Drop for Cluster {
    fn drop(&mut self) {
        for child in self.processes.values_mut() {
            let _ = child.kill().and_then(|()| child.wait());
        }
        if std::thread::panicking() {
            for name in LOG_NODES.iter().chain(&AGENTS).chain(&["controller-1"]) {
                let output =
                    std::fs::read_to_string(self.get_output_path(name)).unwrap_or_default();
                let lines: Vec<_> = output.lines().collect();
                eprintln!("--- {name}\n{}", lines[lines.len().saturating_sub(30)..].join("\n"));
            }
        }
    }
}

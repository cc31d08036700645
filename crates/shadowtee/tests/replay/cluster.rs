//! A cluster under `shadowtee up`, with workers that the test starts and signals itself.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{BufRead, BufReader};
use std::net::SocketAddr;
use std::path::Path;
use std::process::{Child, Command, Output, Stdio};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use shadowtee_testing::processes::{ProcessHandle, list_process_tree};
use shadowtee_testing::{allocate_address, wait_until_ok, write_fixed_key};
use tempfile::TempDir;

/// Calls `poll` until it succeeds. Panics with its last error after a timeout.
pub fn wait_until<T>(mut poll: impl FnMut() -> Result<T, String>) -> T {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
    runtime.block_on(wait_until_ok(async || poll()))
}

/// Builds a command that dies with the calling thread.
pub fn build_command(program: impl AsRef<Path>) -> Command {
    let mut command = Command::new("setpriv");
    command.args(["--pdeathsig", "KILL"]).arg(program.as_ref()).env_remove("SHADOWTEE_CONFIG");
    command
}

/// Returns the processes in the tree of `process_id` whose command line contains `text`.
pub fn find_processes(process_id: u32, text: &str) -> Vec<ProcessHandle> {
    let mut processes = list_process_tree(process_id);
    processes.retain(|process| process.command_line.contains(text));
    processes
}

/// Sends SIGSTOP and waits for every thread. They run until the one that gets the signal is scheduled.
pub fn pause_process(process: &ProcessHandle) {
    process.send_signal(Signal::STOP);
    wait_until(|| {
        let threads = std::fs::read_dir(format!("/proc/{}/task", process.pid)).unwrap().flatten();
        let mut statuses = threads.flat_map(|it| std::fs::read_to_string(it.path().join("status")));
        statuses.find(|status| !status.to_lowercase().contains("state:\tt")).map_or(Ok(()), Err)
    });
}

pub struct Cluster {
    pub gateway: SocketAddr,
    pub recorder: SocketAddr,
    /// Where the service sends its calls. It is `recorder` unless a test has another proxy.
    pub origin: SocketAddr,
    processes: BTreeMap<String, Child>,
    directory: TempDir,
}

impl Cluster {
    pub fn create() -> Self {
        let recorder = allocate_address();
        Self {
            gateway: allocate_address(),
            recorder,
            origin: recorder,
            processes: BTreeMap::new(),
            directory: TempDir::with_prefix("shadowtee-replay-").unwrap(),
        }
    }

    /// Starts every node but the workers. `settings` has top-level dotted keys, then any tables.
    pub fn start(
        &mut self,
        service: SocketAddr,
        provider: SocketAddr,
        settings: &str,
        policy: &str,
    ) {
        let Self { gateway, recorder, origin, .. } = self;
        let config = format!(
            "gateway.edge = {{ listen = '{gateway}', upstream = 'http://{service}', agent = 'host' }}
             recorder.out = {{ listen = '{recorder}', upstream = 'http://{provider}', agent = 'host' }}
             egress.origins = ['http://{origin}']
             agent.host.idle_priority = false
             log.only.address = '{}'
             controller.only.address = '{}'
             {settings}",
            allocate_address(),
            allocate_address(),
        );
        // `up` would restart a worker that it knows about.
        let workers = "worker = { first = {}, second = {} }\n";
        std::fs::write(self.path().join("workers.toml"), [workers, &config].concat()).unwrap();
        std::fs::write(self.path().join("shadowtee.toml"), config).unwrap();
        std::fs::write(self.path().join("policy.toml"), policy).unwrap();
        self.read_output(&["init"]);
        write_fixed_key(self.path());
        let mut command = self.build_own_command(&["up", "--no-run", "--json"]);
        let stdout = self.spawn("up", command.stdout(Stdio::piped())).stdout.take().unwrap();
        assert!(BufReader::new(stdout).lines().next().is_some(), "`shadowtee up` failed");
    }

    pub fn path(&self) -> &Path {
        self.directory.path()
    }

    pub fn spawn(&mut self, name: &str, command: &mut Command) -> &mut Child {
        let path = self.path().join(format!("{name}.stderr"));
        let stderr = File::options().create(true).append(true).open(path).unwrap();
        let child = command.stderr(stderr).spawn().unwrap();
        self.processes.entry(name.into()).insert_entry(child).into_mut()
    }

    /// Starts the worker `first` or `second`, and returns its process ID.
    pub fn start_worker(&mut self, name: &str) -> u32 {
        self.start_worker_program(env!("CARGO_BIN_EXE_shadowtee"), name)
    }

    pub fn start_worker_program(&mut self, program: &str, name: &str) -> u32 {
        let arguments = ["worker", "--config", "workers.toml", "--name", name];
        let directory = self.path().to_owned();
        self.spawn(name, build_command(program).args(arguments).current_dir(directory)).id()
    }

    /// Starts a worker whose wall clock [`Self::set_clock_offset`] steps.
    pub fn start_worker_with_own_clock(&mut self, name: &str) {
        self.set_clock_offset("+0");
        let mut command = self.build_own_command(&["worker", "--config", "workers.toml"]);
        // The dynamic loader expands `$LIB`.
        command.args(["--name", name]).env("LD_PRELOAD", "/usr/$LIB/faketime/libfaketimeMT.so.1");
        command.env("FAKETIME_TIMESTAMP_FILE", self.path().join("clock"));
        command.envs([("FAKETIME_CACHE_DURATION", "1"), ("FAKETIME_DONT_FAKE_MONOTONIC", "1")]);
        self.spawn(name, &mut command);
    }

    /// `offset` is in seconds, with a sign.
    pub fn set_clock_offset(&self, offset: &str) {
        std::fs::write(self.path().join("clock.new"), offset).unwrap();
        std::fs::rename(self.path().join("clock.new"), self.path().join("clock")).unwrap();
    }

    pub fn get_process_id(&self, name: &str) -> u32 {
        self.processes[name].id()
    }

    pub fn send_signal(&self, name: &str, signal: Signal) {
        kill_process(Pid::from_raw(self.get_process_id(name) as i32).unwrap(), signal).unwrap();
    }

    /// Sends `signal` and returns whether the process then exits with status 0.
    pub fn stop_process(&mut self, name: &str, signal: Signal) -> bool {
        self.send_signal(name, signal);
        self.processes.remove(name).unwrap().wait().unwrap().success()
    }

    pub fn read_stderr(&self, name: &str) -> String {
        std::fs::read_to_string(self.path().join(format!("{name}.stderr"))).unwrap()
    }

    pub fn build_own_command(&self, arguments: &[&str]) -> Command {
        let mut command = build_command(env!("CARGO_BIN_EXE_shadowtee"));
        command.args(arguments).current_dir(self.path());
        command
    }

    pub fn run_command(&self, arguments: &[&str]) -> Output {
        self.build_own_command(arguments).output().unwrap()
    }

    /// Runs a command that must succeed.
    pub fn read_output(&self, arguments: &[&str]) -> String {
        let output = self.run_command(arguments);
        assert!(
            output.status.success(),
            "{arguments:?}: {}",
            String::from_utf8_lossy(&output.stderr)
        );
        String::from_utf8(output.stdout).unwrap()
    }

    pub fn read_json(&self, arguments: &[&str]) -> Value {
        serde_json::from_str(&self.read_output(&[arguments, &["--json"]].concat())).unwrap()
    }

    /// Returns the newest run's report once `request_count` requests are compared or dropped.
    pub fn wait_for_report(&self, request_count: usize) -> Value {
        wait_until(|| {
            let report = self.read_json(&["report"]);
            let ledger = &report["ledger"];
            let is_settled = ledger["saved"] == request_count && ledger["pending"] == 0;
            if is_settled { Ok(report) } else { Err(ledger.to_string()) }
        })
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        for child in self.processes.values_mut() {
            _ = child.kill().and_then(|()| child.wait());
        }
        if std::thread::panicking() {
            let directories = [self.path().into(), self.path().join("data/output")];
            let entries = directories.into_iter().flat_map(std::fs::read_dir).flatten().flatten();
            for path in entries.map(|entry| entry.path()) {
                if path.extension().is_some_and(|suffix| suffix == "stderr" || suffix == "log") {
                    let text = std::fs::read_to_string(&path).unwrap_or_default();
                    let lines: Vec<_> = text.lines().collect();
                    let tail = lines[lines.len().saturating_sub(20)..].join("\n");
                    eprintln!("--- {}\n{tail}", path.display());
                }
            }
        }
    }
}

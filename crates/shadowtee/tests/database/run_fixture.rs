//! `service.py` and its database in production, shadowed by a cluster whose worker has a data
//! directory of its own, as if it were on another machine.

use std::net::{SocketAddr, TcpStream};
use std::path::PathBuf;
use std::process::Command;
use std::time::Duration;

use serde_json::Value;
use shadowtee_cluster::Generation;
use shadowtee_testing::{PYTHON, format_python_service, run_expecting};
use tokio::runtime::Runtime;

use crate::cluster::{Cluster, build_command, wait_until};
use crate::fixture::{BINARY, allocate_address, find_system_programs};
use crate::production::Production;

pub const FOLLOW: &str = "database.snapshot.method = 'follow'\n";
const SERVICE_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/database/service.py");
const SCHEMA: &str = "SET ROLE app;
    CREATE TABLE items (id serial PRIMARY KEY, price int, supplier text);
    CREATE TABLE visits (id serial PRIMARY KEY, label text);
    CREATE TABLE blobs (id int PRIMARY KEY, content text);
    ALTER TABLE blobs ALTER content SET STORAGE EXTERNAL;
    INSERT INTO items (price) VALUES (100)";
const POLICY: &str = "shared.keep = ['header.x-label', 'path.action', 'body.total']
    table.'*'.keep = ['id', 'price', 'label', 'content']
    [inbound.'GET /{action}']
    [inbound.'POST /{action}']";

pub fn send_request(address: SocketAddr, method: &str, session: &str, path: &str) {
    let mut command = Command::new("curl");
    command.args(["--silent", "--fail", "--noproxy", "*", "--request", method, "--header"]);
    command.arg(format!("x-label: {session}"));
    run_expecting(0, command.arg(format!("http://{address}{path}")));
}

pub struct RunFixture {
    pub cluster: Cluster,
    /// The address of production's service, which bypasses the gateway.
    pub service: SocketAddr,
    pub production: Production,
    pub runtime: Runtime,
    pub worker_id: u32,
}

impl RunFixture {
    /// Starts run 1 on generation 1. `settings` has top-level dotted keys.
    pub fn start(settings: &str) -> Self {
        let (runtime, programs) = (Runtime::new().unwrap(), find_system_programs());
        let production = runtime.block_on(Production::start(&programs));
        runtime.block_on(production.execute(SCHEMA));
        runtime.block_on(production.set_parameter("max_slot_wal_keep_size", "1GB"));
        let (mut cluster, service) = (Cluster::create(), allocate_address());
        let (psql, url) = (programs.get_path("psql"), production.format_url("app"));
        let mut command = build_command(PYTHON);
        command.arg(SERVICE_PATH).env("LISTEN_ADDRESS", service.to_string());
        cluster.spawn("production", command.env("DATABASE_URL", &url).env("PSQL", &psql));
        wait_until(|| TcpStream::connect(service).map_err(|error| error.to_string()));

        let call_window =
            if settings.contains("call_window") { "" } else { "replay.call_window = '200ms'" };
        let method =
            if settings.contains(FOLLOW) { "" } else { "database.snapshot.method = 'copy'" };
        let mut settings = format!(
            "{settings}
             {method}
             cluster.shard_count = 1
             capture.session_key.header = 'x-label'
             storage.closing_lag = '3s'
             replay.candidate = 'correct'
             replay.control = 'correct'
             {call_window}
             database.source_url = '{}'
             database.addresses = ['{}']
             database.snapshot.min_interval = '1s'
             database.snapshot.address = '{}'\n",
            production.format_url("reader"),
            production.address,
            allocate_address(),
        );
        for (name, variables, migration) in [
            ("correct", &[("VARIANT", "correct")][..], ""),
            ("faulty", &[("VARIANT", "faulty")], ""),
            ("slow_faulty", &[("VARIANT", "faulty"), ("HOLD_SECONDS", "1.5")], ""),
            (
                "salting",
                &[("STARTUP_QUERY", "INSERT INTO blobs VALUES (9, md5(random()::text))")],
                "",
            ),
            ("unsalted", &[("STARTUP_QUERY", "INSERT INTO blobs VALUES (9, 0)")], ""),
            ("seeding", &[("STARTUP_QUERY", "INSERT INTO blobs VALUES (7)")], ""),
            (
                "self_migrating",
                &[(
                    "STARTUP_QUERY",
                    "ALTER TABLE blobs ADD size int; INSERT INTO blobs VALUES (7)",
                )],
                "",
            ),
            ("lagging", &[("HOLD_SECONDS", "0.4")], ""),
            ("delayed", &[("HOLD_SECONDS", "0.6")], ""),
            (
                "constrained",
                &[("VARIANT", "correct")],
                "ALTER TABLE items ADD CHECK (price < 1000)",
            ),
        ] {
            let database = [("DATABASE_URL", url.as_str()), ("PSQL", psql.to_str().unwrap())];
            settings +=
                &format_python_service(name, SERVICE_PATH, &[&database, variables].concat());
            if !migration.is_empty() {
                settings +=
                    &format!("migration_command = [{psql:?}, '-Xc', '{migration}', '{url}']\n");
            }
        }
        cluster.start(service, allocate_address(), &settings, POLICY);
        let path = cluster.path().join("workers.toml");
        let config = std::fs::read_to_string(&path).unwrap();
        std::fs::write(path, format!("cluster.data_directory = 'worker-data'\n{config}")).unwrap();

        let mut fixture = Self { cluster, service, production, runtime, worker_id: 0 };
        fixture.start_snapshot_node();
        fixture.wait_for_generation(1);
        fixture.worker_id = fixture.cluster.start_worker("first");
        fixture.cluster.read_output(&["run", "start"]);
        fixture
    }

    pub fn start_snapshot_node(&mut self) {
        let mut command = build_command(BINARY);
        command.args(["snapshot", "serve"]).current_dir(self.cluster.path());
        self.cluster.spawn("snapshot", &mut command);
    }

    pub fn execute(&self, script: &str) {
        self.runtime.block_on(self.production.execute(script));
    }

    /// `path` is relative to the cluster's directory.
    pub fn list_directory(&self, path: &str) -> Vec<PathBuf> {
        let entries = std::fs::read_dir(self.cluster.path().join(path)).unwrap();
        entries.map(|entry| entry.unwrap().path()).collect()
    }
}

impl std::ops::Deref for RunFixture {
    type Target = Cluster;

    fn deref(&self) -> &Cluster {
        &self.cluster
    }
}

impl Cluster {
    /// Sends one request for each of `paths` through the gateway, in `session`.
    pub fn post(&self, session: &str, paths: &[&str]) {
        self.send_requests("POST", session, paths);
    }

    pub fn send_requests(&self, method: &str, session: &str, paths: &[&str]) {
        paths.iter().for_each(|path| send_request(self.gateway, method, session, path));
    }

    pub fn list_generations(&self) -> Vec<Generation> {
        serde_json::from_value(self.read_json(&["snapshot", "list"])).unwrap()
    }

    pub fn wait_for_generation(&self, id: u64) -> Generation {
        wait_until(|| {
            let generation = self.list_generations().into_iter().find(|found| found.id.0 >= id);
            generation.ok_or_else(|| self.read_stderr("snapshot"))
        })
    }

    /// Returns once a new session of the live run starts on generation `id`. Until a generation's
    /// sandboxes are ready, sessions use the previous one. It sends `/visit` in sessions `probe-N`.
    pub fn wait_until_generation_is_used(&self, id: u64) {
        self.wait_for_generation(id);
        let mut probe_count = 0;
        wait_until(|| {
            probe_count += 1;
            self.post(&format!("probe-{id}-{probe_count}"), &["/visit"]);
            std::thread::sleep(Duration::from_millis(500));
            let stderr = self.read_stderr("first");
            if stderr.contains(&format!("generation {id} is ready")) { Ok(()) } else { Err(stderr) }
        });
    }

    pub fn wait_for_stderr(&self, name: &str, expected: &str) {
        wait_until(|| {
            let stderr = self.read_stderr(name);
            if stderr.contains(expected) { Ok(()) } else { Err(stderr) }
        });
    }

    /// Returns the verdicts of `run` in order, as `SESSION VERDICT` with the reason in place of
    /// `inconclusive`. Probes and purged captures are left out.
    pub fn list_verdicts(&self, run: &str) -> Vec<String> {
        let text = self.read_output(&["report", "--run", run, "--format", "jsonl"]);
        let format_verdict = |line: Value| {
            let verdict = line["reason"].as_str().or(line["verdict"].as_str()).unwrap();
            format!("{} {verdict}", line["headers"]["x-label"].as_str().unwrap_or("purged"))
        };
        let verdicts = text.lines().map(|line| format_verdict(line.parse().unwrap()));
        verdicts.filter(|line| !line.starts_with("probe") && !line.starts_with("purged")).collect()
    }

    /// Waits until [`Self::list_verdicts`] has `expected_count` verdicts.
    pub fn wait_for_verdicts(&self, run: &str, expected_count: usize) -> Vec<String> {
        wait_until(|| {
            let verdicts = self.list_verdicts(run);
            if verdicts.len() >= expected_count { Ok(verdicts) } else { Err(verdicts.join("\n")) }
        })
    }

    /// Replays the captures of run 1 against `candidate`.
    pub fn replay_again(&self, candidate: &str) {
        let arguments = ["run", "start", "--range-of", "1", "--candidate", candidate, "--wait"];
        self.read_output(&arguments);
    }
}

//! Changing the controllers' members, and what `status` says about replicas.

use std::collections::BTreeMap;
use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use serde_json::Value;
use shadowtee_testing::processes::ChildGuard;
use shadowtee_testing::{
    allocate_address, assert_contains, run_expecting, wait_until, write_fixed_key,
};
use tempfile::TempDir;

use crate::build_command;

/// One log node, and the controllers that the test adds.
struct Cluster {
    nodes: BTreeMap<String, ChildGuard>,
    directory: TempDir,
}

impl Cluster {
    fn start(controller_names: &[&str]) -> Self {
        let mut cluster = Self { nodes: BTreeMap::new(), directory: TempDir::new().unwrap() };
        let settings = "cluster.credentials_directory = 'credentials'\ncluster.shard_count = 1\n";
        fs::write(cluster.path().join("shadowtee.toml"), settings).unwrap();
        let names = [&["log-1"], controller_names].concat();
        names.iter().for_each(|name| cluster.add_section(name));
        cluster.run(0, "init");
        write_fixed_key(cluster.path());
        names.iter().for_each(|name| cluster.start_node(name, &[]));
        cluster.run_until_success("apply");
        cluster
    }

    fn path(&self) -> &Path {
        self.directory.path()
    }

    fn edit_config(&self, edit: impl FnOnce(String) -> String) {
        let path = self.path().join("shadowtee.toml");
        fs::write(&path, edit(fs::read_to_string(&path).unwrap())).unwrap();
    }

    fn add_section(&self, name: &str) {
        let line = format!("{}.{name}.address = '{}'\n", get_role(name), allocate_address());
        self.edit_config(|text| text + &line);
    }

    fn start_node(&mut self, name: &str, options: &[&str]) {
        let mut command = build_command(self.path(), &[get_role(name), "--name", name]);
        self.nodes.insert(name.into(), ChildGuard(command.args(options).spawn().unwrap()));
    }

    fn kill_node(&mut self, name: &str) {
        let mut node = self.nodes.remove(name).unwrap();
        node.0.kill().and_then(|()| node.0.wait()).unwrap();
    }

    fn run(&self, expected_status: i32, arguments: &str) -> String {
        let arguments: Vec<_> = arguments.split(' ').collect();
        run_expecting(expected_status, &mut build_command(self.path(), &arguments))
    }

    fn run_until_success(&self, arguments: &str) {
        let arguments: Vec<_> = arguments.split(' ').collect();
        wait_until("the command succeeds", || {
            build_command(self.path(), &arguments).output().unwrap().status.success().then_some(())
        });
    }

    /// Returns the first status whose problems start with `prefixes`, one each.
    fn wait_for_problems(&self, config_name: &str, prefixes: &[&str]) -> Value {
        wait_until(&format!("the problems are {prefixes:?}"), || {
            let arguments = ["status", "--json", "--config", config_name];
            let output = build_command(self.path(), &arguments).output().unwrap();
            let status: Value = serde_json::from_slice(&output.stdout).ok()?;
            let problems = status["problems"].as_array()?;
            eprintln!("{problems:?}");
            let is_expected = problems.len() == prefixes.len()
                && (problems.iter().zip(prefixes))
                    .all(|(problem, prefix)| problem.as_str().unwrap().starts_with(prefix));
            is_expected.then_some(status)
        })
    }
}

fn get_role(name: &str) -> &str {
    name.split_once('-').unwrap().0
}

fn list_members(status: &Value) -> Vec<&str> {
    let nodes = status["controllers"]["replicas"].as_object().unwrap();
    let members = nodes.iter().filter(|(_, replicas)| replicas[0].is_object());
    members.map(|(name, _)| name.as_str()).collect()
}

#[test]
fn a_lost_controller_and_a_live_leader_are_replaced_without_losing_the_settings() {
    let mut cluster = Cluster::start(&["controller-1", "controller-2", "controller-3"]);
    fs::copy(cluster.path().join("shadowtee.toml"), cluster.path().join("old.toml")).unwrap();
    cluster.run_until_success("apply --disable");
    cluster.wait_for_problems("old.toml", &[]);
    assert_contains(&cluster.run(0, "status"), "follower");

    cluster.kill_node("controller-1");
    cluster.wait_for_problems("old.toml", &["controller controller-1: no answer"]);
    assert_contains(&cluster.run(1, "controller list"), "controller-1: ");
    let drain_first = "controller reconfigure --timeout 100s --drain controller-1";
    assert_contains(&cluster.run(2, drain_first), "only 2 controller nodes would remain");
    cluster.add_section("controller-4");
    assert_contains(&cluster.run(2, drain_first), "node controller-4 does not answer");
    cluster.start_node("controller-4", &[]);
    let wait_for_node = |cluster: &Cluster, name: &str| {
        wait_until("the new controller answers", || {
            let output = build_command(cluster.path(), &["controller", "list", "--json"]).output();
            let listing: Value = serde_json::from_slice(&output.unwrap().stdout).unwrap();
            listing["replicas"].get(name).map(drop)
        });
    };
    wait_for_node(&cluster, "controller-4");
    cluster.run(0, drain_first);
    // Neither the leader nor this command has a configuration with the new member.
    let status = cluster.wait_for_problems("old.toml", &[]);
    assert_eq!(list_members(&status), ["controller-2", "controller-3", "controller-4"]);

    for name in ["controller-5", "controller-6"] {
        cluster.add_section(name);
        cluster.start_node(name, &[]);
        wait_for_node(&cluster, name);
    }
    cluster.run(0, &format!("{drain_first} --drain controller-2 --drain controller-3"));
    let status = cluster.wait_for_problems("shadowtee.toml", &[]);
    assert_eq!(list_members(&status), ["controller-4", "controller-5", "controller-6"]);

    // The two newest members alone are a quorum, and have the state.
    for name in ["controller-2", "controller-3", "controller-4"] {
        cluster.kill_node(name);
    }
    let status =
        cluster.wait_for_problems("shadowtee.toml", &["controller controller-4: no answer"]);
    assert_eq!(status["settings_version"], 2);
    assert_eq!(status["is_capture_enabled"], false);
    cluster.run_until_success("apply");
    assert_contains(&cluster.run(0, "apply"), "copying 0.00%");
    assert_contains(&cluster.run(0, "apply --enable"), "copying 100.00%");
}

#[test]
fn a_single_controller_grows_to_three() {
    let mut cluster = Cluster::start(&["controller-1"]);
    for name in ["controller-2", "controller-3"] {
        cluster.add_section(name);
    }
    for name in ["controller-2", "controller-3"] {
        cluster.start_node(name, &[]);
    }
    cluster.run_until_success("controller reconfigure --timeout 100s");
    cluster.wait_for_problems("shadowtee.toml", &[]);
    cluster.kill_node("controller-1");
    let status =
        cluster.wait_for_problems("shadowtee.toml", &["controller controller-1: no answer"]);
    assert_eq!(status["settings_version"], 1);
}

#[test]
fn a_rebooted_controller_waits_for_a_lost_one_unless_it_may_trust_its_disk() {
    let mut cluster = Cluster::start(&["controller-1", "controller-2", "controller-3"]);
    cluster.wait_for_problems("shadowtee.toml", &[]);
    cluster.kill_node("controller-1");
    cluster.kill_node("controller-2");
    // A copy of the directory has no marker in shared memory, as after a reboot.
    let (old_path, new_path) = (cluster.path().join("data"), cluster.path().join("moved"));
    fs::create_dir_all(new_path.join("controller")).unwrap();
    let name = "controller/controller-2";
    fs::rename(old_path.join(name), new_path.join(name)).unwrap();
    cluster.edit_config(|text| text + "cluster.data_directory = 'moved'\n");
    cluster.start_node("controller-2", &[]);
    wait_until("the replica is consulting its peers", || {
        cluster.run(1, "controller list").contains("consulting peers").then_some(())
    });

    cluster.kill_node("controller-2");
    cluster.start_node("controller-2", &["--trust-disk"]);
    let status =
        cluster.wait_for_problems("shadowtee.toml", &["controller controller-1: no answer"]);
    assert_eq!(status["settings_version"], 1);
}

#[test]
fn a_controller_serves_more_connections_than_its_inherited_soft_limit() {
    const SOFT_LIMIT: usize = 64;
    let mut cluster = Cluster::start(&["controller-1"]);
    cluster.kill_node("controller-1");
    let address = allocate_address();
    cluster
        .edit_config(|text| format!("{text}controller.controller-1.metrics_listen = '{address}'"));
    let mut command = Command::new("prlimit");
    command.arg(format!("--nofile={SOFT_LIMIT}:")).arg(env!("CARGO_BIN_EXE_shadowtee"));
    command.args(["controller", "--config", "shadowtee.toml", "--name", "controller-1"]);
    let _controller = ChildGuard(command.current_dir(cluster.path()).spawn().unwrap());
    let mut connections = Vec::new();
    for _ in 0..2 * SOFT_LIMIT {
        let mut stream = wait_until("the controller listens", || TcpStream::connect(address).ok());
        stream.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
        stream.write_all(b"GET /livez HTTP/1.1\r\nhost: localhost\r\n\r\n").unwrap();
        let mut status_line = [0; 12];
        stream.read_exact(&mut status_line).unwrap();
        assert_eq!(&status_line, b"HTTP/1.1 200");
        connections.push(stream);
    }
}

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::net::{TcpListener, TcpStream};
use std::path::Path;
use std::process::Stdio;

use rustix::process::Signal;
use serde_json::Value;
use shadowtee_config::Config;
use shadowtee_testing::output::UnwritableOutput;
use shadowtee_testing::processes::{ChildGuard, ProcessHandle, find_process, list_process_tree};
use shadowtee_testing::{
    allocate_address, assert_contains, run_expecting, wait_until, write_fixed_key,
};

use crate::build_command;

/// Writes the starter configuration with free addresses and three controllers.
fn initialize(directory: &Path) {
    run_expecting(0, &mut build_command(directory, &["init"]));
    write_fixed_key(directory);
    let path = directory.join("shadowtee.toml");
    let mut text = fs::read_to_string(&path).unwrap();
    for port in [8080, 3000, 7400, 7401, 7402, 7403, 7480, 7490] {
        text = text.replace(&format!("127.0.0.1:{port}"), &allocate_address().to_string());
    }
    for number in [2, 3] {
        text +=
            &format!("[controller.controller-{number}]\naddress = \"{}\"\n", allocate_address());
    }
    fs::write(path, text).unwrap();
}

fn start_cluster(directory: &Path) -> ChildGuard {
    let mut supervisor = ChildGuard(
        build_command(directory, &["up", "--json"]).stdout(Stdio::piped()).spawn().unwrap(),
    );
    let line = BufReader::new(supervisor.0.stdout.as_mut().unwrap()).lines().next();
    let started: Value = serde_json::from_str(&line.expect("`up` failed").unwrap()).unwrap();
    assert_eq!(started["nodes"].as_array().unwrap().len(), 9);
    supervisor
}

fn stop_cluster(mut supervisor: ChildGuard) {
    list_process_tree(supervisor.0.id())[0].send_signal(Signal::TERM);
    assert!(supervisor.0.wait().unwrap().success());
}

fn find_node(supervisor: &ChildGuard, role: &str, name: &str) -> ProcessHandle {
    let arguments = format!(" {role} --name {name} ");
    list_process_tree(supervisor.0.id())
        .into_iter()
        .find(|process| process.command_line.contains(&arguments))
        .unwrap()
}

fn wait_for_status(
    directory: &Path,
    description: &str,
    predicate: impl Fn(&Value) -> bool,
) -> Value {
    wait_until(description, || {
        let output = build_command(directory, &["status", "--json"]).output().unwrap();
        serde_json::from_slice(&output.stdout).ok().filter(&predicate)
    })
}

fn is_healthy(status: &Value) -> bool {
    status["problems"].as_array().unwrap().is_empty()
}

#[test]
fn starter_cluster_survives_failures_and_is_removed_by_teardown() {
    let directory = tempfile::tempdir().unwrap();
    let directory = directory.path();
    let run = |status, arguments: &[&str]| {
        run_expecting(status, &mut build_command(directory, arguments))
    };
    initialize(directory);
    let supervisor = start_cluster(directory);
    assert_contains(&run(0, &["doctor"]), "this host and 1 agents have");
    assert_contains(&run(2, &["run", "start"]), "set replay.candidate");
    assert_contains(&run(2, &["report"]), "there is no run");
    assert_contains(&run(2, &["teardown", "--yes"]), "stop them first");

    // The kill switch reaches the agent through a new leader.
    let old_leader =
        wait_for_status(directory, "the cluster is healthy", is_healthy)["controller"].clone();
    let paused_controller = find_node(&supervisor, "controller", old_leader.as_str().unwrap());
    paused_controller.send_signal(Signal::STOP);
    run(0, &["apply", "--disable"]);
    let expected_problem = format!("controller {}: no answer", old_leader.as_str().unwrap());
    let status =
        wait_for_status(directory, "every other node reports to the new leader", |status| {
            let problems = status["problems"].as_array().unwrap();
            problems.len() == 1 && problems[0].as_str().unwrap().starts_with(&expected_problem)
        });
    assert_ne!(status["controller"], old_leader);
    assert_eq!(status["is_capture_enabled"], false);
    assert_eq!(status["agents"][0]["settings_version"], 2);

    // `up` restarts a node that dies.
    paused_controller.send_signal(Signal::KILL);
    let incarnation = &status["workers"][0]["worker"]["incarnation"];
    find_node(&supervisor, "worker", "worker-1").send_signal(Signal::KILL);
    wait_for_status(directory, "the worker has restarted", |status| {
        is_healthy(status) && status["workers"][0]["worker"]["incarnation"] != *incarnation
    });

    stop_cluster(supervisor);
    assert_contains(&run(1, &["doctor"]), "no controller or log node answers");
    fs::write(directory.join("data/notes.txt"), "not shadowtee's").unwrap();
    assert_contains(&run(0, &["teardown"]), "With --yes");
    assert!(directory.join("data/log/log-1").exists());
    assert_contains(&run(0, &["teardown", "--yes"]), "captures and verdicts");
    let remaining: Vec<_> = fs::read_dir(directory.join("data"))
        .unwrap()
        .map(|entry| entry.unwrap().file_name())
        .collect();
    assert_eq!(remaining, ["notes.txt"]);
}

#[test]
fn up_fails_with_the_output_of_a_node_that_cannot_start() {
    let directory = tempfile::tempdir().unwrap();
    initialize(directory.path());
    let config = Config::load(&directory.path().join("shadowtee.toml")).unwrap();
    let _occupant = TcpListener::bind(&config.log_nodes["log-2"].address).unwrap();
    let error = run_expecting(2, &mut build_command(directory.path(), &["up"]));
    assert_contains(&error, "log log-2 ended");
    assert_contains(&error, "Address already in use");
}

#[test]
fn a_gateway_with_clients_outlives_a_failed_start_of_up() {
    let directory = tempfile::tempdir().unwrap();
    let (directory, source) = (directory.path(), TcpListener::bind("127.0.0.1:0").unwrap());
    initialize(directory);
    let path = directory.join("shadowtee.toml");
    let additions = format!(
        "[database]\nsource_url = 'postgres://reader@{}/shop'\naddresses = ['db.test:5432']\n\
         [service.v1]\ncommand = ['true']\nport = 1\n[replay]\ncandidate = 'v1'\n",
        source.local_addr().unwrap()
    );
    fs::write(&path, fs::read_to_string(&path).unwrap() + &additions).unwrap();
    let gateway_address =
        Config::load(&path).unwrap().gateways.into_values().next().unwrap().listen;
    let send_request = || {
        let mut stream = TcpStream::connect(gateway_address).ok()?;
        stream.write_all(b"GET / HTTP/1.1\r\nHost: shop.test\r\n\r\n").ok()?;
        BufReader::new(stream).lines().next()?.ok()
    };
    let mut command = build_command(directory, &["up", "--json"]);
    let mut supervisor = ChildGuard(command.stdout(Stdio::piped()).spawn().unwrap());
    wait_until("the gateway answers", send_request);
    // The snapshot waits for the source until now, and then fails.
    drop(source);
    let line = BufReader::new(supervisor.0.stdout.as_mut().unwrap()).lines().next();
    let started: Value = serde_json::from_str(&line.expect("`up` has exited").unwrap()).unwrap();
    assert!(started["run"].is_null() && !is_healthy(&started), "{started}");
    assert_contains(&send_request().expect("the gateway has stopped"), "502");
    stop_cluster(supervisor);
}

#[test]
fn nodes_work_without_their_output_log_files_and_metrics_address() {
    let directory = tempfile::tempdir().unwrap();
    let directory = directory.path();
    initialize(directory);
    let config = Config::load(&directory.join("shadowtee.toml")).unwrap();
    let metrics_address = config.controllers["controller-1"].metrics_listen.unwrap();
    let occupant = TcpListener::bind(metrics_address).unwrap();
    let output_directory = directory.join("data/output");
    fs::create_dir_all(&output_directory).unwrap();
    for (role, name) in config.list_nodes() {
        let target = if name == "log-1" { "missing/file" } else { "/dev/full" };
        std::os::unix::fs::symlink(target, output_directory.join(format!("{role}.{name}.log")))
            .unwrap();
    }
    let [closed_pipe, _, full_pipe] = UnwritableOutput::create_each_kind();
    let mut command = build_command(directory, &["up", "--json"]);
    command.stdout(closed_pipe.to_stdio()).stderr(full_pipe.to_stdio());
    let supervisor = ChildGuard(command.spawn().unwrap());
    wait_for_status(directory, "the cluster is healthy", is_healthy);
    drop(occupant);
    wait_until("the metrics listener", || TcpStream::connect(metrics_address).ok());
    stop_cluster(supervisor);
}

#[test]
fn a_worker_that_is_pid_1_reaps_orphans_and_stops_on_a_signal() {
    let directory = tempfile::tempdir().unwrap();
    initialize(directory.path());
    // After the `exec`, `sleep` is a child of PID 1 that the worker did not start.
    let script = r#"sleep 1000 & exec "$0" worker --name worker-1"#;
    let mut command = std::process::Command::new("unshare");
    command.args(["--map-current-user", "--pid", "--kill-child", "sh", "-c", script]);
    command.arg(env!("CARGO_BIN_EXE_shadowtee")).current_dir(&directory);
    let mut container = ChildGuard(command.env_remove("SHADOWTEE_CONFIG").spawn().unwrap());
    wait_until("the worker has started", || directory.path().join("data/worker").read_dir().ok());
    let orphan = wait_until("the orphan", || find_process(container.0.id(), "sleep "));
    orphan.send_signal(Signal::KILL);
    wait_until("the orphan is reaped", || {
        list_process_tree(container.0.id()).iter().all(|it| it.pid != orphan.pid).then_some(())
    });
    list_process_tree(container.0.id())[1].send_signal(Signal::TERM);
    assert!(wait_until("the exit", || container.0.try_wait().unwrap()).success());
}

#[test]
fn a_replica_is_ready_only_with_a_quorum() {
    let directory = tempfile::tempdir().unwrap();
    let directory = directory.path();
    initialize(directory);
    for role in ["log", "controller"] {
        let start_node = |number| {
            let mut command = build_command(directory, &[role, &format!("--name={role}-{number}")]);
            ChildGuard(command.spawn().unwrap())
        };
        let check = || build_command(directory, &["ready", role, &format!("--name={role}-1")]);
        let _first_node = start_node(1);
        wait_until("the node answers", || {
            run_expecting(1, &mut check()).contains("consulting peers").then_some(())
        });
        let _other_nodes = [2, 3].map(start_node);
        wait_until("the node is ready", || check().status().unwrap().success().then_some(()));
    }
}

#[test]
fn up_keeps_its_nodes_running_when_a_live_run_needs_the_previous_policy() {
    let directory = tempfile::tempdir().unwrap();
    let directory = directory.path();
    let run = |status, arguments: &[&str]| {
        run_expecting(status, &mut build_command(directory, arguments))
    };
    let append_text = |name: &str, text: &str| {
        let path = directory.join(name);
        fs::write(&path, fs::read_to_string(&path).unwrap() + text).unwrap();
    };
    initialize(directory);
    append_text("shadowtee.toml", "[service.idle]\ncommand = ['true']\nport = 8080\n");
    let supervisor = start_cluster(directory);
    assert_contains(&run(2, &["run", "start", "--candidate", "idle"]), "set replay.control");
    run(0, &["run", "start", "--candidate", "idle", "--control", "idle"]);
    stop_cluster(supervisor);
    append_text("policy.toml", "[inbound.'GET /added']\nkeep = ['response.id']\n");
    let supervisor = start_cluster(directory);
    assert_contains(&run(2, &["apply"]), "run stop 1");
    stop_cluster(supervisor);
}

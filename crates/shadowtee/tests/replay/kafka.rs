//! Services that publish to Kafka with real clients.

use std::net::TcpStream;
use std::path::Path;

use serde_json::{Value, json};
use shadowtee_testing::tools::{find_node, get_tools_path};
use shadowtee_testing::{allocate_address, assert_contains};

use crate::cluster::{Cluster, build_command, wait_until};
use crate::fixture::send_post;

const POLICY: &str = "shared.keep = ['header.x-label', 'path.action', 'body.fault', 'body.codec']
    [inbound.'POST /send']
    [inbound.'POST /complete']
    [inbound.'POST /queue']
    [inbound.'POST /transact']";
const WRONG_TOTAL: &str = "mismatch: bus produce orders value.total changed";

/// The path, the fault, the compression codec, and the faulty candidate's verdict.
type TestRequest = (&'static str, &'static str, &'static str, &'static str);

const REQUESTS: [TestRequest; 10] = [
    ("/queue", "value", "", WRONG_TOTAL),
    ("/queue", "none", "", "match"),
    ("/send", "none", "zstd", "match"),
    ("/send", "key", "gzip", "mismatch: bus produce orders key changed"),
    ("/send", "header", "snappy", "mismatch: bus produce orders headers.kind changed"),
    ("/send", "missing", "", "mismatch: bus produce orders missing"),
    ("/send", "extra", "lz4", "mismatch: bus produce orders extra"),
    ("/send", "topic", "zstd", "mismatch: bus produce orders missing, bus produce orders.v2 extra"),
    ("/transact", "aborted", "", "match"),
    ("/transact", "value", "", WRONG_TOTAL),
];

fn start_cluster(interpreter: &Path, script_name: &str, packages: &Path) -> Cluster {
    let script = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/replay").join(script_name);
    let (mut cluster, service) = (Cluster::create(), allocate_address());
    let mut command = build_command(interpreter);
    command.arg(&script).env("LISTEN_ADDRESS", service.to_string()).env("NODE_PATH", packages);
    cluster.spawn("production", &mut command);
    wait_until(|| TcpStream::connect(service).map_err(|error| error.to_string()));
    let mut settings = String::from(
        "cluster.shard_count = 1
         storage.closing_lag = '3s'
         compare.gate.min_comparisons_per_route = 1
         compare.gate.optional_routes = ['POST /complete']
         compare.gate.waiver = [{ kind = 'unowned_write', name = '* heartbeats', reason = 'A timer' }]
         capture.session_key.header = 'x-session'
         egress.kafka.bus.addresses = ['kafka-1.test:9092', 'kafka-2.test:9092']
         replay = { candidate = 'correct', control = 'correct', call_window = '2s' }\n",
    );
    let mut mounts = vec![&*script, packages];
    mounts.extend((!interpreter.starts_with(packages)).then_some(interpreter));
    for variant in ["correct", "faulty"] {
        settings += &format!(
            "[service.{variant}]
             command = [{interpreter:?}, {script:?}]
             mounts = {mounts:?}
             port = 8080
             environment.LISTEN_ADDRESS = '127.0.0.1:8080'
             environment.KAFKA_ADDRESS = 'kafka-2.test:9092'
             environment.NODE_PATH = {packages:?}
             environment.VARIANT = '{variant}'\n"
        );
    }
    cluster.start(service, allocate_address(), &settings, POLICY);
    cluster.start_worker("first");
    cluster
}

/// Ends `run`, and returns each verdict with its differences, in the order of the requests.
fn list_verdicts(cluster: &Cluster, run: &str, request_count: usize) -> Vec<String> {
    cluster.read_output(&["run", "stop", run, "--wait"]);
    let mut verdicts = vec![String::new(); request_count];
    for line in cluster.read_output(&["report", "--run", run, "--format", "jsonl"]).lines() {
        let line: Value = line.parse().unwrap();
        let differences = line["differences"].as_array().into_iter().flatten();
        let differences = differences.map(|found| format!("{} {}", found["field"], found["kind"]));
        let text = format!("{}: {}", line["verdict"], Vec::from_iter(differences).join(", "));
        let index: usize = line["headers"]["x-label"].as_str().unwrap().parse().unwrap();
        verdicts[index] = text.replace('"', "").trim_end_matches(": ").into();
    }
    verdicts
}

fn send_requests(cluster: &Cluster, requests: &[TestRequest]) {
    for (index, &(path, fault, codec, _)) in requests.iter().enumerate() {
        let mut body = json!({ "order": 7_310_000 + 1111 * index, "fault": fault });
        if !codec.is_empty() {
            body["codec"] = codec.into();
        }
        let headers = [("x-session", "customer"), ("x-label", &index.to_string())];
        assert_contains(&send_post(cluster.gateway, path, &headers, &body.to_string()), " 200 ");
    }
}

fn check_service(cluster: &Cluster) {
    cluster.read_output(&["run", "start"]);
    cluster.read_output(&["run", "start", "--candidate", "faulty"]);
    send_requests(cluster, &REQUESTS);
    assert_eq!(list_verdicts(cluster, "1", REQUESTS.len()), ["match"; REQUESTS.len()]);
    cluster.read_output(&["report", "--run", "1", "--check"]);

    assert_eq!(list_verdicts(cluster, "2", REQUESTS.len()), REQUESTS.map(|request| request.3));
    let html = cluster.read_output(&["report", "--format", "html"]);
    assert_contains(&html, "&quot;total&quot;:<mark>1201</mark>");
}

fn start_python_cluster() -> Cluster {
    let environment = get_tools_path("python");
    start_cluster(&environment.join("bin/python"), "kafka_service.py", &environment)
}

#[test]
fn the_messages_of_librdkafka_are_compared() {
    check_service(&start_python_cluster());
}

#[test]
fn a_wrong_order_is_found_although_every_message_has_an_equal_counterpart() {
    let cluster = start_python_cluster();
    cluster.read_output(&["run", "start", "--candidate", "faulty"]);
    let request = ("/complete", "order", "", "mismatch: bus produce states reordered");
    send_requests(&cluster, &[request]);
    assert_eq!(list_verdicts(&cluster, "1", 1), [request.3]);
}

#[test]
fn the_messages_of_kafkajs_are_compared() {
    let packages = get_tools_path("node/node_modules");
    check_service(&start_cluster(&find_node(), "kafka_service.cjs", &packages));
}

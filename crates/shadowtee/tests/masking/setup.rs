//! `setup` and `calibrate` on a service without a description, from the first command to the proposal.

use std::fs;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::process::Stdio;

use rustix::process::Signal;
use serde_json::{Value, json};
use shadowtee_database::find_programs;
use shadowtee_testing::{
    PYTHON, allocate_address, assert_contains, format_python_service, write_fixed_key,
};

use crate::cluster::{Cluster, build_command, wait_until};
use crate::policy::find_action;
use crate::production::Production;

const SERVICE_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/masking/parcel_service.py");
/// The hash is that of `Plantedpassword`.
const SCHEMA: &str = r#"
    SET ROLE app;
    CREATE TABLE rates (code text PRIMARY KEY, value int);
    INSERT INTO rates VALUES ('flat', 450);
    CREATE TABLE settings (name text, value text);
    INSERT INTO settings VALUES ('smtp_password', 'plantedword');
    CREATE TABLE grants (member_id text);
    INSERT INTO grants VALUES ('plantedlogin');
    CREATE TABLE users (
        id serial PRIMARY KEY, email text UNIQUE, password_hash text, postcode text, segment text,
        badge text
    );
    INSERT INTO users (email, password_hash, postcode, segment, badge)
        SELECT 'planted' || n || '@example.test',
            'pbkdf2_sha256$100$salt$dV+tTc8+noP7qgFzRNDAMlJuGZQfr2NsvN7vf1gI/r0=',
            'LSPlanted', 'wholesale', 'bronze'
        FROM generate_series(1, 2) AS n"#;
const ROUTES: [&str; 7] = ["login", "parcels", "discount", "quote", "zone", "addresses", "region"];

fn wait_for_listener(address: SocketAddr) {
    wait_until(|| TcpStream::connect(address).map_err(|error| error.to_string()));
}

/// Sends each customer's request on each route.
fn send_traffic(gateway: SocketAddr, customer_count: usize) {
    for (customer, route) in (1..=customer_count).flat_map(|it| ROUTES.map(|route| (it, route))) {
        let mut body = json!({"email": format!("planted{customer}@example.test"), "quantity": 2});
        match route {
            "login" => body["password"] = "Plantedpassword".into(),
            "quote" => body["urgency"] = "overnight".into(),
            "addresses" => body["address"] = json!({"title": "Mrs"}),
            _ => {}
        }
        let (body, mut stream) = (body.to_string(), TcpStream::connect(gateway).unwrap());
        let request = format!(
            "POST /{route} HTTP/1.1\r\nhost: shop.test\r\nconnection: close\r\nx-customer-id: {customer}\r\n\
             content-type: application/json\r\ncontent-length: {}\r\n\r\n{body}",
            body.len()
        );
        stream.write_all(request.as_bytes()).unwrap();
        let mut response = String::new();
        stream.read_to_string(&mut response).unwrap();
        assert!(response.contains(" 200 "), "{response}");
    }
}

/// Starts production's service and carrier, and a gateway that outlives `setup`, as Envoy does.
fn start_production(cluster: &mut Cluster, production: &Production) {
    let (gateway, carrier_url) = (cluster.gateway, format!("http://{}", cluster.recorder));
    let [service, carrier, log, controller] = [(); 4].map(|()| allocate_address());
    for (name, address) in [("service", service), ("carrier", carrier)] {
        let mut command = build_command(PYTHON);
        command.arg(SERVICE_PATH).env("LISTEN_ADDRESS", address.to_string());
        command.env("CARRIER_URL", &carrier_url).env("DATABASE_URL", production.format_url("app"));
        cluster.spawn(name, &mut command);
        wait_for_listener(address);
    }
    let environment = [
        ("CARRIER_URL", &*carrier_url),
        ("DATABASE_URL", "postgresql://app:any@db.shop.test/shop"),
    ];
    let config = format!(
        "# The user's comment.
         recorder.out = {{ listen = '{}', upstream = 'http://{carrier}', agent = 'host' }}
         agent.host = {{ idle_priority = false, socket = 'tee.sock' }}
         log.only.address = '{log}'
         controller.only.address = '{controller}'
         worker.only = {{}}
         cluster.shard_count = 1
         storage.closing_lag = '3s'
         database = {{ source_url = '{}', addresses = ['db.shop.test:5432'] }}
         replay = {{ candidate = 'v1', control = 'v1', call_window = '1s' }}\n{}",
        cluster.recorder,
        production.format_url("reader"),
        format_python_service("v1", SERVICE_PATH, &environment),
    );
    fs::write(cluster.path().join("shadowtee.toml"), config).unwrap();
    cluster.read_output(&["init"]);
    write_fixed_key(cluster.path());
    let arguments =
        format!("gateway --listen {gateway} --upstream http://{service} --agent-socket tee.sock");
    let mut command = cluster.build_own_command(&Vec::from_iter(arguments.split(' ')));
    cluster.spawn("gateway", &mut command);
    wait_for_listener(gateway);
}

fn check_setup(cluster: &mut Cluster) {
    let mut command = cluster.build_own_command(&["setup", "--no-trial"]);
    cluster.spawn("setup", &mut command);
    wait_until(|| {
        let output = cluster.read_stderr("setup");
        if output.contains("from 2 tees") { Ok(()) } else { Err(output) }
    });
    send_traffic(cluster.gateway, 2);
    assert!(cluster.stop_process("setup", Signal::INT));
    let [config, policy] = ["shadowtee.toml", "policy.toml"]
        .map(|name| fs::read_to_string(cluster.path().join(name)).unwrap());
    assert_contains(&config, "# The user's comment.");
    assert_contains(&config, r#"session_key = { header = "x-customer-id" }"#);
    assert_contains(&config, &format!("\"http://{}\"", cluster.recorder));
    assert!(!policy.to_lowercase().contains("planted"), "{policy}");
    let actions = ["value", "code", "segment", "postcode"].map(|name| find_action(&policy, name));
    assert_eq!(actions, ["keep", "keep", "tokenize", "tokenize"].map(Some), "{policy}");
}

fn check_calibration(cluster: &Cluster) {
    let result = cluster.read_json(&["calibrate"]);
    let describe_change = |change: &Value| {
        let selector = change["keep"]["fields"][0]["selector"].as_str().map(String::from);
        let subject = selector.unwrap_or_else(|| format!("rule on {}", change["rule"]["route"]));
        format!("{subject} {} {}", change["is_proposed"], change["estimated_gain"])
    };
    let mut changes =
        Vec::from_iter(result["changes"].as_array().unwrap().iter().map(describe_change));
    changes.sort();
    let expected = ["request.urgency false 1", "rule on \"POST /zone\" true 1", "segment true 1"];
    assert_eq!(changes, expected, "{result}");
    assert_contains(&result["remaining"].to_string(), "422 null");
    let policy = fs::read_to_string(cluster.path().join("policy.proposed.toml")).unwrap();
    let actions =
        ["segment", "badge", "postcode", "request.urgency"].map(|it| find_action(&policy, it));
    assert_eq!(actions, ["keep", "tokenize", "tokenize", "tokenize"].map(Some), "{policy}");
    cluster.read_output(&[
        "policy",
        "check",
        "--database",
        "--config",
        "shadowtee.proposed.toml",
        "--policy",
        "policy.proposed.toml",
    ]);
}

#[test]
fn setup_drafts_a_working_policy_and_calibration_finds_what_it_lacks() {
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let production = runtime.block_on(Production::start(&find_programs(None, None).unwrap()));
    runtime.block_on(production.execute(SCHEMA));
    let mut cluster = Cluster::create();
    start_production(&mut cluster, &production);
    check_setup(&mut cluster);

    let mut command = cluster.build_own_command(&["up", "--json"]);
    let stdout = cluster.spawn("up", command.stdout(Stdio::piped())).stdout.take().unwrap();
    assert!(BufReader::new(stdout).lines().next().is_some(), "`shadowtee up` failed");
    send_traffic(cluster.gateway, 1);
    let report = cluster.wait_for_report(ROUTES.len());
    let expected = json!({"match": 2, "mismatch": 0, "inconclusive": 5});
    assert_eq!(report["verdicts"], expected, "{report}");
    // The gateway's sampled copies are accounted for.
    cluster.read_output(&["ledger"]);

    check_calibration(&cluster);
    fs::write(
        cluster.path().join("values.txt"),
        "planted1 Plantedpassword LSPlanted plantedword plantedlogin".replace(' ', "\n"),
    )
    .unwrap();
    cluster.read_output(&["scan", "--values", "values.txt"]);
}

//! Masking on a whole cluster: a gateway, a recorder, a snapshot, a worker and a control.

use std::fs;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::process::Stdio;

use base64::Engine;
use base64::engine::general_purpose::{STANDARD, URL_SAFE_NO_PAD};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use shadowtee_database::find_programs;
use shadowtee_testing::{
    PYTHON, allocate_address, assert_contains, format_python_service, write_fixed_key,
};
use tempfile::TempDir;

use crate::cluster::{Cluster, build_command, wait_until};
use crate::production::Production;

const SERVICE_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/masking/service.py");
const POLICY: &str = r#"
    shared.keep = ["header.x-label", "response.label", "response.id", "request.note", "request.user.*"]
    table.people.keep = ["id", "label", "note"]
    inbound."POST /find/{name}" = {}
    inbound."POST /repeat/{*rest}" = {}
    inbound."POST /relay" = {}
    outbound."POST /provider" = {}
"#;
/// Every value that starts with `Planted` is sensitive, and so are these.
const PLANTED_NUMBERS: [&str; 5] =
    ["4000056655665556", "5200 8282 8282 8210", "7700900461", "4155550198", "90210447"];
/// The policy keeps this value, so a scan must find it wherever the planted ones could have leaked.
const KEPT_VALUE: &str = "Keptcontrol";
const SCHEMA: &str = r#"
    SET ROLE app;
    CREATE TYPE contact AS (street text, tags text[]);
    CREATE TABLE messages (id serial PRIMARY KEY, text text);
    CREATE TABLE people (
        id int PRIMARY KEY, label text, name text UNIQUE, note text, home contact, profile jsonb,
        document xml, photo bytea, account text, password text
    );
    COMMENT ON TABLE people IS 'Plantedcomment';
    INSERT INTO people VALUES (
        7, 'Keptcontrol', 'Plantedname', 'card 5200 8282 8282 8210, mail Plantedkept@example.test',
        ('1 Plantedstreet', '{Plantedtag}'), '{"Plantedkey Lee": ["{\"a\": \"Plantedinner\"}"]}',
        '<a b="Plantedattribute"/>', 'Plantedbytes', '90210447', 'Plantedsecret'
    );
    CREATE MATERIALIZED VIEW names AS SELECT upper(name) FROM people;
    ANALYZE people"#;

/// `service.py` with its database in production, shadowed by `shadowtee up`.
struct Deployment {
    cluster: Cluster,
    /// What `up --json` printed.
    nodes: Value,
    production: Production,
    /// Has production's own log, which is not masked.
    production_directory: TempDir,
    _production_processes: Vec<shadowtee_testing::processes::ChildGuard>,
    _runtime: tokio::runtime::Runtime,
}

impl Deployment {
    fn start(candidate: &str) -> Self {
        let runtime = tokio::runtime::Runtime::new().unwrap();
        let production = runtime.block_on(Production::start(&find_programs(None, None).unwrap()));
        runtime.block_on(production.execute(SCHEMA));
        runtime.block_on(production.execute("CHECKPOINT"));
        let (mut cluster, production_directory) = (Cluster::create(), TempDir::new().unwrap());
        let (gateway, recorder) = (cluster.gateway, cluster.recorder);
        let [service, provider, log, controller] = [(); 4].map(|()| allocate_address());
        let start_service = |address: std::net::SocketAddr| {
            let mut command = build_command(PYTHON);
            command.arg(SERVICE_PATH).env("LISTEN_ADDRESS", address.to_string());
            command.env("PROVIDER_URL", format!("http://{recorder}")).env("VARIANT", "correct");
            command.env("DATABASE_URL", production.format_url("app"));
            let log_path = production_directory.path().join(format!("{}.log", address.port()));
            let child = command.stderr(fs::File::create(log_path).unwrap()).spawn().unwrap();
            wait_until(|| TcpStream::connect(address).map_err(|error| error.to_string()));
            shadowtee_testing::processes::ChildGuard(child)
        };
        let production_processes = [service, provider].map(start_service).into();

        let mut config = format!(
            "gateway.edge = {{ listen = '{gateway}', upstream = 'http://{service}', agent = 'host' }}
             recorder.out = {{ listen = '{recorder}', upstream = 'http://{provider}', agent = 'host' }}
             egress.origins = ['http://{recorder}', 'http://fairweather.provider.test']
             agent.host.idle_priority = false
             log.only.address = '{log}'
             controller.only.address = '{controller}'
             worker.only = {{}}
             cluster.shard_count = 1
             capture.session_key.cookie = 'sid'
             storage.closing_lag = '3s'
             database = {{ source_url = '{}', addresses = ['db.shop.test:5432'] }}
             replay = {{ candidate = '{candidate}', control = 'correct', call_window = '2s' }}\n",
            production.format_url("reader"),
        );
        for variant in ["correct", "faulty"] {
            let environment = [
                ("PROVIDER_URL", &*format!("http://{recorder}")),
                ("DATABASE_URL", "postgresql://app:any@db.shop.test/shop"),
                ("VARIANT", variant),
            ];
            config += &format_python_service(variant, SERVICE_PATH, &environment);
        }
        let directory = cluster.path().to_owned();
        fs::write(directory.join("shadowtee.toml"), config).unwrap();
        fs::write(directory.join("policy.toml"), POLICY).unwrap();
        fs::create_dir(directory.join("tmp")).unwrap();
        write_fixed_key(&directory);
        let mut command = build_command(env!("CARGO_BIN_EXE_shadowtee"));
        command.args(["up", "--json"]).current_dir(&directory).env("TMPDIR", directory.join("tmp"));
        let stdout = cluster.spawn("up", command.stdout(Stdio::piped())).stdout.take().unwrap();
        let line = BufReader::new(stdout).lines().next().expect("`shadowtee up` failed");
        let nodes = line.unwrap().parse::<Value>().unwrap()["nodes"].take();
        Self {
            cluster,
            nodes,
            production,
            production_directory,
            _production_processes: production_processes,
            _runtime: runtime,
        }
    }

    /// Posts through the gateway, and returns the response. `headers` are lines that end with CRLF.
    fn post(&self, target: &str, headers: &str, content_type: &str, body: &[u8]) -> String {
        let head = format!(
            "POST {target} HTTP/1.1\r\nhost: plantedtenant.shop.test\r\nconnection: close\r\n{headers}\
             content-type: {content_type}\r\ncontent-length: {}\r\n\r\n",
            body.len()
        );
        let mut stream = TcpStream::connect(self.cluster.gateway).unwrap();
        stream.write_all(&[head.as_bytes(), body].concat()).unwrap();
        let mut response = String::new();
        stream.read_to_string(&mut response).unwrap();
        assert!(response.contains(" 200 "), "{response}");
        response
    }

    /// Runs `scan` for `values`, and returns its result.
    fn scan(&self, values: &[&str], arguments: &[&str]) -> Value {
        let file = tempfile::NamedTempFile::new().unwrap();
        fs::write(&file, values.join("\n")).unwrap();
        let options =
            ["scan", "--json", "--key-file=masking.key", "--values", file.path().to_str().unwrap()];
        let output = self.cluster.run_command(&[&options, arguments].concat());
        let result: Value =
            serde_json::from_slice(&output.stdout).unwrap_or_else(|_| panic!("{output:?}"));
        assert_eq!(output.status.code(), Some(i32::from(result["leak_count"] != 0)), "{output:?}");
        result
    }

    /// Finds a person through the gateway, and asserts that the newest run finds the same row.
    /// Returns the token of the name.
    fn assert_join_holds(&self) -> String {
        assert_contains(&self.post("/find/Plantedname", "", "text/plain", b""), r#""id": "7""#);
        let report = self.cluster.wait_for_report(1);
        assert_eq!(report["verdicts"]["match"], 1, "{report}");
        let captures = self.cluster.read_output(&["capture", "export"]);
        let capture: Value = captures.lines().last().unwrap().parse().unwrap();
        let text = capture.to_string();
        text.split("/find/").skip(1).find(|rest| !rest.starts_with('{')).unwrap()[..11].into()
    }

    fn read_error(&self, arguments: &[&str]) -> String {
        let output = self.cluster.run_command(arguments);
        assert_eq!(output.status.code(), Some(2), "{output:?}");
        String::from_utf8(output.stderr).unwrap()
    }

    fn read_status(&self) -> Value {
        serde_json::from_slice(&self.cluster.run_command(&["status", "--json"]).stdout).unwrap()
    }

    fn wait_until_healthy(&self) {
        wait_until(|| {
            let status = self.read_status();
            (status["problems"] == json!([])).then_some(()).ok_or(status.to_string())
        });
    }
}

fn send_planted_requests(deployment: &Deployment) -> usize {
    let jwt = [r#"{"alg":"HS256"}"#, r#"{"name":"Plantedclaim"}"#, "Plantedsignature-0123"]
        .map(|part| URL_SAFE_NO_PAD.encode(part))
        .join(".");
    let json_body = json!({
        "new_field": [{"deep": "Plantedjson"}], "embedded": r#"{"a":"Plantedembedded"}"#,
        "card": 4000056655665556_u64, "by_name": {"Plantedkey Lee": 1, "4155550198": 2},
        "files": {"Plantedscan.pdf": 1, "ann.plantedlee": 2},
        "Plantedmail@example.test": true, "password": "Plantedsecret", "token": jwt,
        "user": {"tier": "gold", "last_name": "Plantedwildcard", "password": "Plantedsecret"},
        "note": format!("call 7700900461, {}", STANDARD.encode("Plantedencoded@example.test")),
    })
    .to_string();
    let multipart = "--B\r\nContent-Disposition: form-data; name=\"f\"; filename=\"Plantedfile.txt\"\
        \r\n\r\nPlantedpart\r\n--B--\r\n";
    let xml = "<a b='Plantedattribute'><!-- Plantedcomment --><![CDATA[Plantedcdata]]></a>";
    let utf16: Vec<_> = "Plantedwide".encode_utf16().flat_map(u16::to_le_bytes).collect();
    let compressed = zstd::encode_all(json_body.as_bytes(), 1).unwrap();
    let bodies: [(&str, &str, &[u8]); 8] = [
        ("application/json", "", json_body.as_bytes()),
        ("application/json", "content-encoding: zstd\r\n", &compressed),
        ("application/x-ndjson", "", b"{\"a\":\"Plantedline\"}\n[\"Plantedline\"]\n"),
        ("application/x-www-form-urlencoded", "", b"a[b]=Plantedform&Plantedflag"),
        ("multipart/form-data; boundary=B", "", multipart.as_bytes()),
        ("text/xml", "", xml.as_bytes()),
        ("text/plain; charset=utf-16le", "", &utf16),
        ("application/json", "", b"{\"truncated\":\"Plantedbroken"),
    ];
    for (content_type, coding, body) in bodies {
        let headers = format!(
            "{coding}x-label: {KEPT_VALUE}\r\ncookie: sid=Plantedsession; Plantedbare; ann.planted=1\r\n\
             origin: https://plantedorigin.shop.test\r\nvia: 1.1 Plantedvia\r\n\
             x-new: Plantedheader\r\nuser-agent: app (Plantedagent@example.test; Plantedphone)\r\n\
             authorization: Basic {}\r\n",
            STANDARD.encode("Planteduser:Plantedsecret")
        );
        let target = format!("/repeat/Plantedpath?to=Plantedquery%20Lee&ann.planted=1&t={jwt}");
        deployment.post(&target, &headers, content_type, body);
    }
    deployment.post("/Plantedroute", "", "text/plain", b"Plantedbody");
    bodies.len() - 1
}

#[test]
fn planted_values_are_in_nothing_that_the_cluster_wrote() {
    let deployment = Deployment::start("faulty");
    let cluster = &deployment.cluster;
    let saved_count = send_planted_requests(&deployment);
    let report = cluster.wait_for_report(saved_count);
    assert_eq!(report["verdicts"]["mismatch"], saved_count, "{report}");

    let status = wait_until(|| {
        let status = String::from_utf8(cluster.run_command(&["status"]).stdout).unwrap();
        let is_complete = status.contains("undeclared_route") && status.contains("cookie.sid");
        if is_complete { Ok(status) } else { Err(status) }
    });
    let details = deployment.read_status();
    assert_eq!(details["masking_drops"]["POST /repeat/{*rest}"], json!({"undecodable": 1}));
    for fields in
        [&details, &cluster.read_json(&["report"])].map(|root| &root["unclassified_fields"])
    {
        assert_contains(&fields.to_string(), "POST /repeat/{*rest}: request.new_field.deep");
        assert_contains(&fields.to_string(), "POST /repeat/{*rest}: request.by_name.*");
    }
    fs::write(cluster.path().join("status.txt"), status).unwrap();
    for format in ["text", "json", "jsonl", "junit", "html"] {
        let report = cluster.read_output(&["report", "--format", format]);
        fs::write(cluster.path().join(format!("report.{format}")), report).unwrap();
    }
    let calibration = cluster.read_output(&["report", "--calibration"]);
    fs::write(cluster.path().join("calibration.txt"), calibration).unwrap();

    let planted_values = [&["Planted"][..], &PLANTED_NUMBERS].concat();
    let result = deployment.scan(&planted_values, &["--log", "."]);
    assert_eq!(result["leaks"], json!([]));
    assert_eq!(result["verdict_count"], saved_count);

    // The same scan finds each planted value in production, and the kept one in each kind of output.
    let production_paths =
        [deployment.production.get_data_directory(), deployment.production_directory.path().into()];
    let paths = production_paths.each_ref().map(|path| path.to_str().unwrap());
    let leaks = deployment.scan(&planted_values, &paths)["leaks"].to_string();
    (1..=planted_values.len())
        .for_each(|line| assert_contains(&leaks, &format!("the value on line {line}")));
    let leaks = deployment.scan(&[KEPT_VALUE], &["--log", "."])["leaks"].to_string();
    for location in ["capture ", "verdicts of run 1", "data/snapshots/", "report.html", ".log"] {
        assert_contains(&leaks, location);
    }
}

#[test]
fn a_request_with_masked_hosts_keys_and_emoji_matches() {
    let deployment = Deployment::start("correct");
    let body = r#"{"by_user":{"ann.lee":"💊 cut \ud83d","佐藤花子":2},"is_pregnant":true}"#;
    deployment.post("/relay", "", "application/json", body.as_bytes());
    let report = deployment.cluster.wait_for_report(1);
    assert_eq!(report["verdicts"]["match"], 1, "{report}");
    let captures = deployment.cluster.read_output(&["capture", "export"]);
    assert_contains(&captures, ".provider.test");
    for value in
        ["fairweather", "plantedtenant", "ann.lee", "佐藤花子", "💊", r#"is_pregnant\":true"#]
    {
        assert!(!captures.contains(value), "{value}: {captures}");
    }
}

#[test]
fn joins_hold_after_a_change_of_the_policy_and_of_the_key() {
    let deployment = Deployment::start("correct");
    let cluster = &deployment.cluster;
    let first_token = deployment.assert_join_holds();
    let start_run = || {
        deployment.wait_until_healthy();
        cluster.read_output(&["snapshot", "create"]);
        cluster.read_output(&["run", "start"]);
    };

    let policy = POLICY.replace("\"response.id\"", "\"response.id\", \"query.page\"");
    fs::write(cluster.path().join("policy.toml"), policy).unwrap();
    assert_contains(&deployment.read_error(&["apply"]), "a run cannot mix tokens");
    cluster.read_output(&["run", "stop", "--wait"]);
    cluster.read_output(&["apply"]);
    start_run();
    assert_eq!(deployment.assert_join_holds(), first_token);

    cluster.read_output(&["run", "stop", "--wait"]);
    fs::remove_file(cluster.path().join("masking.key")).unwrap();
    cluster.read_output(&["key", "generate", "masking.key"]);
    cluster.read_output(&["apply"]);
    wait_until(|| {
        let problems = deployment.read_status()["problems"].to_string();
        problems.contains("another masking key").then_some(()).ok_or(problems)
    });
    deployment.post("/find/Plantedname", "", "text/plain", b"");
    wait_until(|| {
        let ledger = cluster.read_json(&["ledger"]);
        (ledger["cluster"]["dropped"] == json!({"masking_mismatch": 1}))
            .then_some(())
            .ok_or(ledger.to_string())
    });
    // `up` starts them again.
    for node in deployment.nodes.as_array().unwrap() {
        if ["agent", "worker", "snapshot"].map(Value::from).contains(&node["role"]) {
            let process_id = Pid::from_raw(node["pid"].as_i64().unwrap() as i32);
            kill_process(process_id.unwrap(), Signal::TERM).unwrap();
        }
    }
    start_run();
    assert_ne!(deployment.assert_join_holds(), first_token);

    let first_run = &cluster.read_json(&["run", "list"])[0];
    let arguments = ["run", "start", "--from", first_run["start"].as_str().unwrap()];
    assert_contains(&deployment.read_error(&arguments), "changed within the range");
}

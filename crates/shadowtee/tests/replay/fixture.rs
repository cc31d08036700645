//! `service.py` in production, shadowed by a cluster, and a client that counts its requests.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};

use serde_json::Value;
use shadowtee_testing::{PYTHON, allocate_address, format_python_service};

use crate::cluster::{Cluster, build_command, wait_until};

pub const JWT_SECRET: &str = "production-secret";
pub const SERVICE_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/replay/service.py");

const POLICY: &str = r#"
    [shared]
    keep = [
        "header.x-label", "path.action", "path.note_id", "body.note_id", "body.count", "body.fault",
        "body.has_context", "body.is_valid", "body.rejection_status", "body.seconds",
        "body.lines.*",
    ]
    [inbound."POST /{action}"]
    [inbound."POST /read/{note_id}"]
    [outbound."POST /provider/charge"]
    [outbound."POST /provider/export"]
    [outbound."POST /provider/flags"]
    [outbound."POST /provider/message"]
    [outbound."POST /provider/welcome"]
"#;

pub struct Fixture {
    pub cluster: Cluster,
    service: SocketAddr,
    request_count: usize,
}

impl Fixture {
    /// `replay_settings` continues the `[replay]` table.
    pub fn start(replay_settings: &str) -> Self {
        Self::start_with_settings("", replay_settings)
    }

    /// `root_settings` has dotted keys of the root table.
    pub fn start_with_settings(root_settings: &str, replay_settings: &str) -> Self {
        let mut cluster = Cluster::create();
        let (service, provider, recorder) =
            (allocate_address(), allocate_address(), cluster.recorder);
        for (name, address) in [("production", service), ("provider", provider)] {
            let mut command = build_command(PYTHON);
            command.arg(SERVICE_PATH).env("LISTEN_ADDRESS", address.to_string());
            command.env("PROVIDER_URL", format!("http://{recorder}")).env("JWT_SECRET", JWT_SECRET);
            cluster.spawn(name, &mut command);
            wait_until(|| TcpStream::connect(address).map_err(|error| error.to_string()));
        }
        let mut settings = String::from(
            "cluster.shard_count = 2
             capture.session_key.cookie = 'sid'
             capture.context_free_routes = ['POST /provider/flags']
             service.broken = { command = ['sh', '-c', 'echo no such table; exit 7'], port = 8080 }\n",
        );
        settings += &format!("{root_settings}\n");
        if !root_settings.contains("closing_lag") {
            settings += "storage.closing_lag = '3s'\n";
        }
        for variant in ["correct", "faulty", "slow"] {
            let environment =
                [("PROVIDER_URL", &*format!("http://{recorder}")), ("VARIANT", variant)];
            settings += &format_python_service(variant, SERVICE_PATH, &environment);
        }
        settings += "[replay]\ncandidate = 'correct'\ncontrol = 'correct'\ncall_window = '2s'\n";
        cluster.start(service, provider, &(settings + replay_settings), POLICY);
        Self { cluster, service, request_count: 0 }
    }

    /// Posts `body` through the gateway, and returns the response's head and its body if it is JSON.
    pub fn send_request(
        &mut self,
        path: &str,
        headers: &[(&str, &str)],
        body: Value,
    ) -> (String, Value) {
        self.send_request_with_status(path, headers, body, 200)
    }

    /// Like [`Self::send_request`], for a response that must have `expected_status`.
    pub fn send_request_with_status(
        &mut self,
        path: &str,
        headers: &[(&str, &str)],
        body: Value,
        expected_status: u16,
    ) -> (String, Value) {
        self.request_count += 1;
        let response = send_post(self.cluster.gateway, path, headers, &body.to_string());
        let (head, body) = response.split_once("\r\n\r\n").unwrap();
        assert!(head.starts_with(&format!("HTTP/1.1 {expected_status}")), "{response}");
        (head.into(), serde_json::from_str(body).unwrap_or_default())
    }

    /// Posts `body` in a session. The verdict's label is the session's key.
    pub fn post(&mut self, session: &str, path: &str, body: Value) -> Value {
        self.send_request(
            path,
            &[("cookie", &format!("sid={session}")), ("x-label", session)],
            body,
        )
        .1
    }

    /// Polls production directly, so that nothing is captured, until the response has `expected`.
    pub fn wait_for_production(&self, session: &str, path: &str, expected: &str) {
        wait_until(|| {
            let response =
                send_post(self.service, path, &[("cookie", &format!("sid={session}"))], "{}");
            if response.contains(expected) { Ok(()) } else { Err(response) }
        });
    }

    /// Returns the newest run's report once every request so far is settled.
    pub fn wait_for_report(&self) -> Value {
        self.cluster.wait_for_report(self.request_count)
    }

    /// Returns the newest run's verdicts as `LABEL VERDICT REASON`, once there are `count` of them.
    pub fn list_verdicts(&self, count: usize) -> Vec<String> {
        self.cluster.wait_for_report(count);
        let describe = |line: &str| {
            let line: Value = line.parse().unwrap();
            let fields = [&line["headers"]["x-label"], &line["verdict"], &line["reason"]];
            fields.iter().filter_map(|field| field.as_str()).collect::<Vec<_>>().join(" ")
        };
        let lines = self.cluster.read_output(&["report", "--format", "jsonl"]);
        let mut verdicts: Vec<_> = lines.lines().map(describe).collect();
        verdicts.sort();
        verdicts
    }

    /// Waits for every verdict, and returns those that are not a match as `LABEL VERDICT`, sorted.
    pub fn list_non_matches(&self) -> Vec<String> {
        self.wait_for_report();
        let lines = self.cluster.read_output(&["report", "--format", "jsonl"]);
        let verdicts: Vec<Value> = lines.lines().map(|line| line.parse().unwrap()).collect();
        assert_eq!(verdicts.len(), self.request_count);
        let mut non_matches: Vec<_> = (verdicts.iter().filter(|line| line["verdict"] != "match"))
            .take(8)
            .inspect(|line| eprintln!("{:.600}", line.to_string()))
            .map(|line| {
                format!("{} {}", line["headers"]["x-label"], line["verdict"]).replace('"', "")
            })
            .collect();
        non_matches.sort();
        non_matches
    }
}

pub fn send_post(address: SocketAddr, path: &str, headers: &[(&str, &str)], body: &str) -> String {
    let mut request = format!(
        "POST {path} HTTP/1.1\r\nhost: service.test\r\nconnection: close\r\n\
         content-type: application/json\r\ncontent-length: {}\r\n",
        body.len()
    );
    request.extend(headers.iter().map(|(name, value)| format!("{name}: {value}\r\n")));
    let mut stream = TcpStream::connect(address).unwrap();
    stream.write_all([&request, "\r\n", body].concat().as_bytes()).unwrap();
    let mut response = Vec::new();
    stream.read_to_end(&mut response).unwrap();
    String::from_utf8_lossy(&response).into()
}

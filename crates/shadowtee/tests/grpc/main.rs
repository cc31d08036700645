//! gRPC, gRPC-Web and Connect between real clients, services and providers: captured, masked, replayed
//! and compared.

#![allow(clippy::print_stderr, reason = "the test harness shows the output of a failed test")]

#[allow(dead_code)]
#[path = "../replay/cluster.rs"]
mod cluster;
mod fixture;

use std::collections::BTreeMap;
use std::io::{BufRead, BufReader, Write};
use std::process::Stdio;

use serde_json::{Value, json};
use shadowtee_testing::run_expecting;

use crate::fixture::{Fixture, Library, Tee};

const POLICY: &str = include_str!("policy.toml");
/// In a string, a map's keys, an `Any` of each kind, bytes, an unknown field, binary metadata, a status's
/// message and its details.
const PERSONAL_VALUES: [&str; 12] = [
    "Morag",
    "Quillfeather",
    "Ottoline",
    "barnaby",
    "ignatius",
    "Peregrine",
    "Marigold",
    "Thistlewood",
    "Winterburn",
    "Cordelia",
    "hawthorne",
    "Rosalind",
];

/// Returns how many requests have each `METHOD VERDICT FIELDS`.
fn count_verdicts(fixture: &Fixture, request_count: usize) -> BTreeMap<String, usize> {
    fixture.cluster.wait_for_report(request_count);
    let mut counts = BTreeMap::new();
    for line in fixture.cluster.read_output(&["report", "--format", "jsonl"]).lines() {
        let verdict: Value = line.parse().unwrap();
        let differences = verdict["differences"].as_array().into_iter().flatten();
        // The field of a call starts with its method and URL.
        let fields =
            differences.map(|it| it["field"].as_str().unwrap().rsplit('/').next().unwrap());
        let method = verdict["route"].as_str().unwrap().rsplit('/').next().unwrap();
        let words = [method, verdict["verdict"].as_str().unwrap()].into_iter().chain(fields);
        *counts.entry(Vec::from_iter(words).join(" ")).or_default() += 1;
        eprintln!("{line:.1000}");
    }
    counts
}

/// Runs `clients`, and replays their requests against the same service and then against the faulty one,
/// which must have the `expected` verdicts.
fn check_replays(fixture: &Fixture, clients: &[Library], expected: &[(&str, usize)]) {
    let request_count = expected.iter().map(|(_, count)| count).sum();
    fixture.cluster.read_output(&["run", "start"]);
    for &client in clients {
        run_expecting(0, &mut fixture.build_client_command(client, "client"));
    }
    let verdicts = count_verdicts(fixture, request_count);
    assert!(verdicts.keys().all(|verdict| verdict.ends_with(" match")), "{verdicts:#?}");
    let report = fixture.cluster.read_json(&["report"]);
    assert_eq!(
        report["verdicts"],
        json!({"match": request_count, "mismatch": 0, "inconclusive": 0})
    );

    let export = fixture.cluster.read_output(&["capture", "export"]);
    assert!(export.contains("owner-bin") && !export.contains("\"base64\""), "{export}");
    for value in PERSONAL_VALUES {
        let digits = String::from_iter(value.bytes().map(|byte| format!("{byte:02x}")));
        assert!(!export.contains(value) && !export.contains(&digits), "{value} is in {export}");
    }

    fixture.cluster.read_output(&["run", "stop", "--wait"]);
    fixture.cluster.read_output(&[
        "run",
        "start",
        "--range-of",
        "1",
        "--candidate",
        "faulty",
        "--wait",
    ]);
    let expected = expected.iter().map(|&(verdict, count)| (verdict.into(), count));
    assert_eq!(count_verdicts(fixture, request_count), expected.collect());
}

fn list_grpc_verdicts(client_count: usize) -> [(&'static str, usize); 6] {
    [
        "AddItems match",
        "GetOrder match",
        "ListItems mismatch body[].price_cents",
        "PlaceOrder mismatch body.total_cents",
        "PlaceOrder mismatch status",
        "QuoteItems mismatch QuoteItems body[].quantity",
    ]
    .map(|verdict| (verdict, client_count))
}

#[test]
fn a_grpcio_service_replays_behind_the_gateway() {
    let fixture = Fixture::start(Tee::BuiltIn, Library::Grpcio, Library::Node("grpc"), POLICY);
    check_replays(&fixture, &[Library::Grpcio, Library::Node("grpc")], &list_grpc_verdicts(2));
}

#[test]
fn a_grpc_js_service_replays_behind_envoy() {
    let fixture = Fixture::start(Tee::Envoy, Library::Node("grpc"), Library::Grpcio, POLICY);
    check_replays(&fixture, &[Library::Grpcio, Library::Node("grpc")], &list_grpc_verdicts(2));
}

#[test]
fn a_service_with_connect_calls_replays_every_protocol_of_http1() {
    let library = Library::Node("connect");
    let fixture = Fixture::start(Tee::BuiltIn, library, library, POLICY);
    let expected = [
        ("AddItems match", 3),
        ("GetOrder match", 3),
        ("ListItems mismatch body[].priceCents", 1),
        ("ListItems mismatch body[].price_cents", 2),
        ("PlaceOrder mismatch body.totalCents", 1),
        ("PlaceOrder mismatch body.total_cents", 2),
        ("PlaceOrder mismatch status", 3),
    ];
    check_replays(&fixture, &["connect", "connect-json", "grpc-web"].map(Library::Node), &expected);
}

#[test]
fn a_service_with_grpc_web_calls_replays_by_field_numbers() {
    let (library, policy) =
        (Library::Node("grpc-web"), include_str!("policy_without_descriptors.toml"));
    let expected = [
        "AddItems match",
        "GetOrder match",
        "ListItems mismatch body[].f3",
        "PlaceOrder mismatch body[].f7",
        "PlaceOrder mismatch status",
    ];
    let fixture = Fixture::start(Tee::BuiltIn, library, library, policy);
    check_replays(&fixture, &[library], &expected.map(|verdict| (verdict, 1)));
}

#[test]
fn malformed_oversized_and_endless_calls_are_served_and_counted() {
    let mut fixture = Fixture::start(Tee::BuiltIn, Library::Grpcio, Library::Node("grpc"), POLICY);
    let mut command = fixture.build_client_command(Library::Grpcio, "uncopied_client");
    let client =
        fixture.cluster.spawn("client", command.stdin(Stdio::piped()).stdout(Stdio::piped()));
    let (mut stdin, stdout) = (client.stdin.take().unwrap(), client.stdout.take().unwrap());
    let mut lines = BufReader::new(stdout).lines().map(Result::unwrap);
    assert_eq!(lines.next().as_deref(), Some("the stream is open"));
    cluster::wait_until(|| {
        let ledger = fixture.cluster.read_json(&["ledger"]);
        let is_counted =
            ledger["cluster"]["dropped"] == json!({"body_too_large": 2, "undecodable": 1});
        if is_counted { Ok(()) } else { Err(ledger.to_string()) }
    });
    writeln!(stdin).unwrap();
    assert_eq!(lines.next().as_deref(), Some("the stream still works"));
}

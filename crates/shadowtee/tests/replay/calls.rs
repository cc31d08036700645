//! Calls without context, refused packets, and calls that shadowtee itself delays.

use std::fs;

use rustix::process::Signal;
use serde_json::json;
use shadowtee_testing::processes::ProcessHandle;

use crate::cluster::{find_processes, pause_process, wait_until};
use crate::fixture::Fixture;

const HALF_PAUSE: std::time::Duration = std::time::Duration::from_millis(2500);

/// Returns the fixture and the worker's process ID.
fn start_faulty_run() -> (Fixture, u32) {
    let mut fixture = Fixture::start("");
    let worker_id = fixture.cluster.start_worker("first");
    fixture.cluster.read_output(&["run", "start", "--candidate", "faulty"]);
    (fixture, worker_id)
}

fn check_process_name(process: &ProcessHandle, expected_name: &str) -> Result<(), String> {
    let name = fs::read_to_string(format!("/proc/{}/comm", process.pid)).unwrap_or_default();
    if name.trim() == expected_name { Ok(()) } else { Err(format!("the process is named {name}")) }
}

fn find_waiting_service(worker_id: u32) -> Result<ProcessHandle, String> {
    let mut services = find_processes(worker_id, "service.py").into_iter();
    let service = services.find(|process| check_process_name(process, "waiting").is_ok());
    service.ok_or("no service is waiting".into())
}

fn resume_services_until_compared(fixture: &Fixture, worker_id: u32) {
    wait_until(|| {
        if let Ok(service) = find_waiting_service(worker_id) {
            // The worker kills a service whose `request_timeout` expires.
            service.try_send_signal(Signal::USR2);
        }
        let ledger = fixture.cluster.read_json(&["report"])["ledger"].take();
        if ledger["compared"] == ledger["saved"] { Ok(()) } else { Err(ledger.to_string()) }
    });
}

/// Sends one customer's orders and messages, and a context-free call, none with a context.
fn send_traffic_without_context(fixture: &mut Fixture) {
    let mut order_numbers = (7_310_000..).step_by(1111);
    let mut send_order = |fixture: &mut Fixture, path: &str, fault: &str| {
        let order = order_numbers.next();
        let body =
            json!({ "account": 5_550_001, "order": order, "fault": fault, "has_context": false });
        fixture.send_request(path, &[("cookie", "sid=customer"), ("x-label", fault)], body);
    };
    for (path, fault) in [
        ("/pay", "none"),
        ("/pay", "repeat"),
        ("/pay", "retry"),
        ("/notify", "none"),
        ("/flags", "none"),
    ] {
        send_order(fixture, path, fault);
    }
    // This request sees what the one before its predecessor did after its response.
    fixture.wait_for_production("customer", "/delivery", "true");
    fixture.post("customer", "/delivery", json!({}));
    send_order(fixture, "/notify", "omit");
}

#[test]
fn a_repeated_and_an_omitted_call_without_context_affect_only_their_own_requests() {
    let (mut fixture, _) = start_faulty_run();
    send_traffic_without_context(&mut fixture);
    assert_eq!(fixture.list_non_matches(), ["omit mismatch", "repeat mismatch"]);
}

#[test]
fn a_call_without_context_that_one_request_lacks_and_another_has_is_a_mismatch_of_both() {
    let (mut fixture, _) = start_faulty_run();
    for (label, path, phone) in [
        ("first", "/notify", "+15550001111"),
        ("lacking", "/notify", "+15550002222"),
        ("surplus", "/announce", "+15550003333"),
    ] {
        let body = json!({ "phone": phone, "fault": "omit", "has_context": false });
        fixture.send_request(path, &[("cookie", "sid=customer"), ("x-label", label)], body);
        // Production sends the message meanwhile.
        std::thread::sleep(std::time::Duration::from_millis(500));
    }
    assert_eq!(
        fixture.list_non_matches(),
        ["first mismatch", "lacking mismatch", "surplus mismatch"]
    );
}

#[test]
fn a_request_that_overtakes_a_slow_late_call_is_no_mismatch() {
    let (mut fixture, _) = start_faulty_run();
    fixture.post("slow", "/notify", json!({ "fault": "slow" }));
    fixture.wait_for_production("slow", "/delivery", "true");
    fixture.post("slow", "/delivery", json!({}));
    assert_eq!(fixture.list_non_matches(), [""; 0]);
}

#[test]
fn a_packet_that_the_kernel_refuses_is_reported_once_with_its_request() {
    let (mut fixture, _) = start_faulty_run();
    fixture.post("leak", "/leak", json!({}));
    assert_eq!(fixture.list_non_matches(), ["leak mismatch"]);
    fixture.cluster.read_output(&["run", "stop", "--wait"]);
    let build_refusal = |destination| {
        json!({
            "side": "candidate", "destination": destination, "count": 1, "routes": { "POST /{action}": 1 },
            "accepted_reason": null, "causes": [],
        })
    };
    let expected = ["192.0.2.1:8125/udp", "[2001:db8::1]:443"].map(build_refusal);
    assert_eq!(fixture.cluster.read_json(&["report"])["refusals"], json!(expected));
}

#[test]
fn a_call_with_a_short_timeout_while_the_interceptor_or_the_worker_is_paused_is_no_mismatch() {
    let (mut fixture, worker_id) = start_faulty_run();
    for (session, command) in
        [("interceptor", "shadowtee sandbox helper interceptor"), ("worker", "")]
    {
        fixture.post(session, "/reserve", json!({}));
        // If the call timed out, the candidate's count is one too low from here on.
        fixture.post(session, "/count", json!({}));
        let service = wait_until(|| find_waiting_service(worker_id));
        let get_network = |pid: u32| fs::read_link(format!("/proc/{pid}/ns/net")).ok();
        let is_paused = |process: &ProcessHandle| match session {
            "worker" => process.pid == worker_id,
            _ => {
                process.command_line.starts_with(command)
                    && get_network(process.pid) == get_network(service.pid)
            }
        };
        let paused_process = find_processes(worker_id, "").into_iter().find(is_paused).unwrap();
        pause_process(&paused_process);
        // The call starts during the pause, which then lasts for 25 times its timeout.
        std::thread::sleep(HALF_PAUSE);
        service.try_send_signal(Signal::USR1);
        std::thread::sleep(HALF_PAUSE);
        paused_process.try_send_signal(Signal::CONT);
        // Nothing is paused if the request is executed again.
        resume_services_until_compared(&fixture, worker_id);
    }
    assert_eq!(fixture.list_non_matches(), [""; 0]);
}

#[test]
fn a_stall_of_the_serving_executor_is_no_mismatch() {
    let mut fixture = Fixture::start("request_timeout = '5s'");
    let worker_id = fixture.cluster.start_worker("first");
    fixture.cluster.read_output(&["run", "start", "--candidate", "faulty"]);
    // After the first mismatch in `count`, two rounds decide the next.
    fixture.post("wrong", "/stall", json!({ "fault": "repeat" }));
    fixture.wait_for_report();
    fixture.post("stalled", "/stall", json!({ "fault": "wait" }));
    fixture.post("stalled", "/count", json!({}));
    wait_until(|| {
        let stderr = fixture.cluster.read_stderr("first");
        if stderr.contains("restarting the candidate") { Ok(()) } else { Err(stderr) }
    });
    resume_services_until_compared(&fixture, worker_id);
    assert_eq!(fixture.list_non_matches(), ["wrong mismatch"]);
}

#[test]
fn a_call_whose_body_production_did_not_read_matches_unless_the_candidate_reads_it() {
    for has_context in [true, false] {
        let (mut fixture, _) = start_faulty_run();
        for (fault, order) in [("none", 7_310_000), ("read", 8_420_000)] {
            let body = json!({ "fault": fault, "order": order, "has_context": has_context });
            fixture.post(fault, "/export", body);
            // The count is one too low in a candidate that failed to read the body.
            fixture.post(fault, "/count", json!({}));
        }
        assert_eq!(fixture.list_non_matches(), ["read inconclusive"; 2]);
        let lines = fixture.cluster.read_output(&["report", "--format", "jsonl"]);
        assert_eq!(lines.matches("incomplete_recording").count(), 2, "{lines}");
    }
}

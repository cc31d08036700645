//! What a run concludes about correct and faulty candidates.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use ring::hmac;
use serde_json::{Value, json};

use crate::fixture::{Fixture, JWT_SECRET, send_post};

fn start_live_run(replay_settings: &str, candidate: &str) -> Fixture {
    let mut fixture = Fixture::start(replay_settings);
    fixture.cluster.start_worker("first");
    fixture.cluster.read_output(&["run", "start", "--candidate", candidate]);
    fixture
}

fn build_authorization(lifetime_seconds: i64) -> String {
    let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_secs() as i64;
    let parts =
        [json!({ "alg": "HS256" }), json!({ "sub": "maria", "exp": now + lifetime_seconds })];
    let message = parts.map(|part| BASE64_URL_SAFE_NO_PAD.encode(part.to_string())).join(".");
    let key = hmac::Key::new(hmac::HMAC_SHA256, JWT_SECRET.as_bytes());
    format!(
        "Bearer {message}.{}",
        BASE64_URL_SAFE_NO_PAD.encode(hmac::sign(&key, message.as_bytes()))
    )
}

#[test]
fn sessions_that_begin_with_a_login_match_with_generated_cookies_identifiers_and_tokens() {
    let mut fixture = start_live_run("jwt.secret_variable = 'JWT_SECRET'", "correct");
    // Half of these sessions are in another shard than the call that their login made.
    for index in 0..12 {
        let (head, _) =
            fixture.send_request("/login", &[], json!({ "user": format!("user{index}") }));
        let session = head.split("sid=").nth(1).unwrap().split(';').next().unwrap();
        let note = fixture.post(session, "/create", json!({ "text": "Ring twice" }));
        let path = format!("/read/{}", note["note_id"].as_str().unwrap());
        assert_eq!(fixture.post(session, &path, json!({}))["text"], "Ring twice");
        fixture.post(session, "/count", json!({}));
        fixture.post(session, "/count", json!({}));
    }
    fixture.post("flags", "/flags", json!({}));
    // The second request sees what the first one did after its response.
    fixture.post("late", "/notify", json!({ "fault": "none" }));
    fixture.wait_for_production("late", "/delivery", "true");
    fixture.post("late", "/delivery", json!({}));
    // The first token expires before it is replayed.
    for (lifetime_seconds, is_valid) in [(4, true), (-60, false)] {
        let headers = [("authorization", &*build_authorization(lifetime_seconds))];
        assert_eq!(fixture.send_request("/authorize", &headers, json!({})).1["is_valid"], is_valid);
    }
    assert_eq!(fixture.list_non_matches(), [""; 0]);
}

/// Sends 40 long polls with `body` at once, all of which must match.
fn check_long_polls(replay_settings: &str, body: &str) {
    const POLL_COUNT: usize = 40;
    let fixture = start_live_run(replay_settings, "correct");
    let gateway = fixture.cluster.gateway;
    std::thread::scope(|scope| {
        for index in 0..POLL_COUNT {
            let cookie = format!("sid=poll{index}");
            scope.spawn(move || send_post(gateway, "/poll", &[("cookie", &cookie)], body));
        }
    });
    assert_eq!(
        fixture.list_verdicts(POLL_COUNT),
        ["match"; POLL_COUNT],
        "a long poll has not matched"
    );
}

/// POLL-1: an executor has one request in flight, so no other request can end a poll there.
#[test]
#[should_panic(expected = "a long poll has not matched")]
fn long_polls_that_only_another_request_ends_match() {
    check_long_polls("concurrency = 2", "{}");
}

#[test]
fn long_polls_that_end_by_their_own_timers_match() {
    check_long_polls("concurrency = 2\nrequest_timeout = '10s'", r#"{"fault": "alone"}"#);
}

#[test]
fn a_request_does_not_overtake_a_slow_background_task_in_a_fast_replay() {
    let mut fixture = start_live_run("", "correct");
    // After the omitted call, the replay no longer waits `call_window` for that route's calls.
    for (session, fault) in [("a", "slow_store"), ("b", "slow"), ("c", "omit"), ("c", "slow")] {
        let headers = [("cookie", &*format!("sid={session}")), ("x-label", fault)];
        fixture.send_request("/notify", &headers, json!({ "fault": fault }));
        fixture.wait_for_production(session, "/delivery", "true");
        // The user's think time, which the candidate's task needs.
        std::thread::sleep(Duration::from_secs(1));
        fixture.send_request("/delivery", &headers, json!({}));
    }
    assert_eq!(fixture.list_non_matches(), [""; 0]);
    let arguments = ["run", "start", "--range-of", "1", "--candidate", "faulty", "--wait"];
    fixture.cluster.read_output(&arguments);
    assert_eq!(fixture.list_non_matches(), ["omit mismatch", "omit mismatch"]);
}

#[test]
fn a_spare_connection_to_an_undeclared_host_is_counted_and_spoils_no_other_verdict() {
    let mut fixture = start_live_run("", "faulty");
    fixture.post("caller", "/track", json!({}));
    fixture.post("caller", "/disconnect", json!({}));
    assert_eq!(fixture.list_non_matches(), ["caller mismatch"]);
    fixture.cluster.read_output(&["run", "stop", "--wait"]);
    assert_eq!(fixture.cluster.read_json(&["report"])["refusals"][0]["count"], 2);
}

#[test]
fn a_token_that_production_rejected_is_rejected_in_the_replay() {
    let mut fixture = start_live_run("jwt.secret_variable = 'JWT_SECRET'", "faulty");
    let valid = build_authorization(600);
    let (message, _) = valid.rsplit_once('.').unwrap();
    let (tampered, unsigned) = (format!("{message}.{}", "Q".repeat(43)), format!("{message}."));
    for (session, authorization, status, fault) in [
        ("checked", &valid, 200, "none"),
        ("checked", &tampered, 401, "none"),
        ("checked", &unsigned, 401, "none"),
        ("checked", &build_authorization(-60), 401, "none"),
        // The count shows whether a side executed a rejected request.
        ("checked", &valid, 200, "none"),
        ("unchecked", &tampered, 401, "unchecked"),
        ("forbidden", &tampered, 403, "none"),
    ] {
        let cookie = format!("sid={session}");
        let headers =
            [("authorization", &**authorization), ("cookie", &cookie), ("x-label", session)];
        let body = json!({ "fault": fault, "rejection_status": status });
        fixture.send_request_with_status("/protected", &headers, body, status);
    }
    assert_eq!(fixture.list_non_matches(), ["forbidden inconclusive", "unchecked mismatch"]);
    assert_eq!(
        fixture.wait_for_report()["inconclusive_reasons"],
        json!({ "unknown_signature": 1 })
    );
}

#[test]
fn repeated_and_omitted_calls_are_mismatches_with_and_without_context() {
    let mut fixture = start_live_run("", "faulty");
    let mut account_numbers = 7_310_001..;
    for (session, path, fault, has_context) in [
        ("plain", "/pay", "none", true),
        ("retry", "/pay", "retry", true),
        ("repeat", "/pay", "repeat", true),
        ("late", "/notify", "none", true),
        ("omit", "/notify", "omit", true),
        ("uncorrelated-1", "/pay", "none", false),
        ("uncorrelated-2", "/pay", "none", false),
        ("uncorrelated-repeat", "/pay", "repeat", false),
    ] {
        let account = account_numbers.next();
        fixture.post(
            session,
            path,
            json!({ "account": account, "fault": fault, "has_context": has_context }),
        );
    }
    let expected = ["omit mismatch", "repeat mismatch", "uncorrelated-repeat mismatch"];
    assert_eq!(fixture.list_non_matches(), expected);

    let replay_session = |arguments: &[&str]| {
        let output = fixture.cluster.run_command(&[&["replay", "--json"], arguments].concat());
        (output.status.code(), serde_json::from_slice::<Value>(&output.stdout).unwrap_or_default())
    };
    let (status, result) = replay_session(&["--session-key", "repeat"]);
    assert_eq!((status, &result["verdict"]["kind"]), (Some(1), &json!("mismatch")));
    assert_eq!(result["evidence"]["candidate"]["calls"].as_array().unwrap().len(), 2);
    let session = result["verdict"]["session"].as_str().unwrap();
    assert_eq!(replay_session(&["--session", session, "--candidate", "correct"]).0, Some(0));
    assert_eq!(replay_session(&["--session-key", "unknown"]).0, Some(2));
}

#[test]
fn a_crash_and_a_timeout_are_mismatches_and_the_run_continues() {
    let mut fixture = start_live_run("request_timeout = '5s'\nconcurrency = 1", "faulty");
    for (session, path) in
        [("a", "/count"), ("crash", "/crash"), ("b", "/count"), ("hang", "/hang")]
    {
        fixture.post(session, path, json!({}));
    }
    fixture.post("b", "/count", json!({}));
    assert_eq!(fixture.list_non_matches(), ["crash mismatch", "hang mismatch"]);

    let log_files = fixture.cluster.path().join("data/worker/first/logs").read_dir().unwrap();
    let logs: String =
        log_files.map(|file| std::fs::read_to_string(file.unwrap().path()).unwrap()).collect();
    assert!(logs.contains("crashing; contact") && !logs.contains("maria.keller"), "{logs}");
}

#[test]
fn a_live_run_that_falls_behind_sheds_the_hot_session_and_compares_the_others() {
    let mut fixture = start_live_run("max_lag = '15s'", "slow");
    fixture.post("first", "/count", json!({}));
    fixture.wait_for_report();
    // The candidate needs 100 s for this session.
    for _ in 0..200 {
        fixture.post("hot", "/count", json!({}));
    }
    fixture.post("last", "/count", json!({}));
    let report = fixture.wait_for_report();
    let shed_count = report["ledger"]["dropped"]["shadow_lag"].as_u64().unwrap();
    assert!((100..200).contains(&shed_count), "{}", report["ledger"]);
    assert_eq!(report["verdicts"]["match"], 202 - shed_count);
    assert!(fixture.cluster.read_output(&["report", "--format", "jsonl"]).contains("\"last\""));
}

use std::time::Duration;

use serde_json::{Value, json};
use shadowtee_capture::Scheme;
use shadowtee_tee::{Direction, RequestHead, Tee, TeeOptions};
use shadowtee_testing::remove_selector;

use crate::Workspace;

const OPENAPI: &str = "
openapi: 3.0.3
servers: [{url: 'https://shop.test/v2'}]
paths:
  /orders/{orderId}:
    parameters: [{name: orderId, in: path, schema: {type: integer}}]
    get:
      parameters: [{name: page, in: query, schema: {type: integer}}]
      responses:
        200: {content: {application/json: {schema: {$ref: '#/components/schemas/Order'}}}}
components:
  schemas:
    Order:
      allOf:
        - properties:
            stage: {type: string, enum: [new, paid]}
            totalCents: {type: integer}
            parent: {$ref: '#/components/schemas/Order'}
        - properties:
            contact: {type: string, format: email, example: margaret@example.test}
";

fn build_har() -> String {
    let build_entry = |name: &str| {
        let request = json!({
            "customer_id": 918273, "first_name": name, "password": "hunter2secret", "currency": "GBP",
            "items": [{"sku": "A1", "quantity": 2}], "splits": {format!("{name}@example.test"): 5},
            "votes": {name: 1}, "retype": "hunter2secret",
        });
        json!({
            "request": {
                "method": "POST",
                "url": format!("https://shop.test/wallet/{}/carts/918273?page=2", name.to_lowercase()),
                "headers": [{"name": "Cookie", "value": "uid=918273"}, {"name": ":path", "value": name}],
                "postData": {"mimeType": "application/json", "text": request.to_string()},
            },
            "response": {
                "headers": [{"name": "Content-Encoding", "value": "gzip"}],
                "content": {"mimeType": "application/json", "text": r#"{"customer":{"id":918273},"status":"paid"}"#},
            },
        })
    };
    json!({"log": {"entries": [build_entry("Margaret"), build_entry("Fairweather")]}}).to_string()
}

/// Returns the name of the first list that has `selector` in a suggested policy, or its decision's action.
pub fn find_action<'a>(policy: &'a str, selector: &str) -> Option<&'a str> {
    let (mut decision_action, mut list_name) = (None, "");
    policy.lines().find_map(|line| {
        if line.starts_with('[') {
            decision_action = None;
        } else if let Some(action) = line.strip_prefix("action = ") {
            decision_action = Some(action.trim_matches('"'));
        }
        let items = line.split_once(" = [").map_or(line, |(name, items)| {
            list_name = name;
            items
        });
        let is_listed =
            [",", "]"].iter().any(|end| items.contains(&format!("\"{selector}\"{end}")));
        let is_action = !list_name.starts_with("types.") && list_name != "known_keys";
        (is_listed && is_action).then(|| decision_action.unwrap_or(list_name))
    })
}

#[test]
fn suggests_a_policy_without_values_that_passes_the_check() {
    let workspace = Workspace::create();
    workspace.write_file("a.har", format!("\u{feff}{}", build_har()));
    workspace.write_file("api.yaml", OPENAPI.replace('\n', "\r\n"));
    let policy = workspace.run_command("policy suggest --har a.har --openapi api.yaml", 0);
    for value in ["margaret", "fairweather", "hunter2", "918273"] {
        assert!(!policy.to_lowercase().contains(value), "{policy}");
    }
    assert!(policy.contains(r#"[inbound."POST /wallet/{segment2}/carts/{cart_id}"]"#), "{policy}");
    assert!(policy.contains(r#"[inbound."GET /v2/orders/{orderId}"]"#), "{policy}");
    for (expected_action, selectors) in [
        (
            "keep",
            "path.cart_id path.orderId query.page request.items.quantity request.currency response.stage response.totalCents",
        ),
        ("tokenize", "path.segment2 request.first_name response.contact cookie.uid"),
        ("redact", "request.password request.retype"),
        ("tokenize_keys", "request.splits request.votes"),
    ] {
        for selector in selectors.split(' ') {
            assert_eq!(
                find_action(&policy, selector),
                Some(expected_action),
                "{selector} in {policy}"
            );
        }
    }
    workspace.write_file("policy.toml", policy);
    workspace.run_command("policy check --policy policy.toml --har a.har --openapi api.yaml", 0);
}

#[test]
fn suggests_provider_presets_and_keeps_a_field_that_is_named_like_an_enum() {
    let build_entry = |index: usize| {
        let packing = ["paper", "crate"][index % 2];
        let body = json!({"packing": packing, "alias": format!("m{index}"), "own": "margaret"});
        let url = "https://api.twilio.com/2010-04-01/Accounts/AC1/Messages.json";
        json!({"request": {"method": "POST", "url": url, "postData": {"text": body.to_string()}}})
    };
    let workspace = Workspace::create();
    workspace.write_file(
        "a.har",
        json!({"log": {"entries": (0..40).map(build_entry).collect::<Vec<_>>()}}).to_string(),
    );
    let policy = workspace.run_command("policy suggest --outbound-har a.har", 0);
    assert!(
        policy.contains(r#"["http", "twilio"]"#)
            && policy.contains("/Accounts/{account_sid}/Messages.json"),
        "{policy}"
    );
    let actions = ["request.packing", "request.alias", "request.own"]
        .map(|selector| find_action(&policy, selector));
    assert_eq!(actions, ["keep", "tokenize", "tokenize"].map(Some));
}

#[test]
fn free_text_is_not_kept_for_its_name() {
    let build_entry = |index: usize| {
        let text = format!("ask {} next door", "m".repeat(index + 1));
        let reason = ["late", "cold"][index % 2];
        let body = json!({
            "refund": {"reason": reason}, "complaint": {"reason": text}, "status_update": text,
            "sent_at": format!("2026-01-31 12:00:{index:02}"),
        });
        let (url, post_data) = ("https://shop.test/help", json!({"text": body.to_string()}));
        json!({"request": {"method": "POST", "url": url, "postData": post_data}})
    };
    let workspace = Workspace::create();
    let entries = Vec::from_iter((0..40).map(build_entry));
    workspace.write_file("a.har", json!({"log": {"entries": entries}}).to_string());
    let policy = workspace.run_command("policy suggest --har a.har", 0);
    let actions = ["refund.reason", "sent_at", "complaint.reason", "status_update"]
        .map(|field| find_action(&policy, &format!("request.{field}")));
    assert_eq!(actions, ["keep", "keep", "tokenize", "tokenize"].map(Some));
}

#[test]
fn suggests_one_action_for_fields_that_share_values_even_if_a_preset_keeps_one() {
    let build_har = |url: &str, build_body: &dyn Fn(usize) -> Value| {
        let build_entry = |index| {
            let post_data = json!({"text": build_body(index).to_string()});
            json!({"request": {"method": "POST", "url": url, "postData": post_data}})
        };
        json!({"log": {"entries": (0..4).map(build_entry).collect::<Vec<_>>()}}).to_string()
    };
    let get_payer = |index| format!("cus_abcdefg{index}");
    let workspace = Workspace::create();
    let inbound_har = build_har("https://shop.test/pay", &|index| {
        let (time, stage) = (format!("2026-01-31T12:00:0{index}Z"), format!("packaging{index}"));
        json!({
            "payer": get_payer(index), "status": stage, "step": stage, "login": time, "sent_at": time,
            "order_id": index, "made_unix": 1_800_000_000 + index, "seen": 1_800_000_000 + index,
        })
    });
    workspace.write_file("in.har", inbound_har);
    let url = "https://api.stripe.com/v1/payment_intents";
    let build_payment =
        |index| json!({"customer": get_payer(index), "metadata": {"order_id": index}});
    workspace.write_file("out.har", build_har(url, &build_payment));
    let sources = "--har in.har --outbound-har out.har";
    let policy = workspace.run_command(&format!("policy suggest {sources}"), 0);
    for (expected_action, names) in [
        ("tokenize", "payer customer login seen"),
        ("keep", "status step sent_at made_unix order_id metadata.order_id"),
    ] {
        for name in names.split(' ') {
            let action = find_action(&policy, &format!("request.{name}"));
            assert_eq!(action, Some(expected_action), "{name} in {policy}");
        }
    }
    workspace.write_file("policy.toml", &policy);
    workspace.run_command(&format!("policy check --policy policy.toml {sources}"), 0);

    workspace.write_file("policy.toml", remove_selector(&policy, "request.customer"));
    let output = workspace.run_command(&format!("policy check --policy policy.toml {sources}"), 1);
    assert!(output.contains("request.customer of outbound"), "{output}");
}

#[test]
fn check_finds_broken_joins_undeclared_routes_and_unused_rules() {
    let workspace = Workspace::create();
    workspace.write_file("a.har", build_har());
    workspace.write_file("api.yaml", OPENAPI);
    workspace.write_file(
        "policy.toml",
        "[inbound.'POST /{*rest}']\nkeep = ['request.customer_id', 'request.curency']",
    );
    let output = workspace
        .run_command("policy check --policy policy.toml --har a.har --openapi api.yaml --json", 1);
    assert!(!output.contains("918273") && !output.contains("example.test"), "{output}");
    let result: Value = serde_json::from_str(&output).unwrap();
    assert_eq!(result["error_count"], 3, "{output}");
    let expected = [
        ("broken_join", "response.customer.id"),
        ("undeclared_route", "/v2/orders/{orderId}"),
        ("unused_rule", "request.curency"),
    ];
    for (finding, (kind, subject)) in result["findings"].as_array().unwrap().iter().zip(expected) {
        assert!(
            finding["kind"] == kind && finding["message"].as_str().unwrap().contains(subject),
            "{finding}"
        );
    }
}

#[test]
fn suggests_a_policy_from_a_live_tee() {
    let workspace = Workspace::create();
    let agent_socket = workspace.0.path().join("sample.sock");
    let tee = Tee::start(TeeOptions { name: "gateway".into(), agent_socket, ring_bytes: 8 << 20 })
        .unwrap();
    let policy = std::thread::scope(|scope| {
        let command = scope.spawn(|| {
            workspace.run_command("policy suggest --live-socket sample.sock --sample-size 3", 0)
        });
        while !command.is_finished() {
            let head = RequestHead {
                method: b"POST",
                scheme: Scheme::Http,
                authority: b"shop.test",
                target: b"/orders/918273",
                headers: std::iter::empty(),
                is_upgrade: false,
            };
            let mut copy = tee.start_copy(Direction::Inbound, head);
            copy.push_request_body(br#"{"order_id":918273,"tip":150,"note":"Margaret"}"#);
            copy.end_request();
            copy.set_response_head(204, std::iter::empty());
            copy.end_response();
            std::thread::sleep(Duration::from_millis(10));
        }
        command.join().unwrap()
    });
    assert!(policy.contains("POST /orders/{order_id}") && !policy.contains("Margaret"), "{policy}");
    assert_eq!(find_action(&policy, "request.tip"), Some("keep"));
}

//! A draft keeps nothing personal, renames nothing of the service's, and passes its own check.

use serde_json::{Value, json};
use shadowtee_capture::{Exchange, Failure, Outcome, Request};
use shadowtee_masking::{Direction, Key, Masker, Policy};

use crate::policy::find_action;
use crate::{MASK_JSON, Workspace};

fn build_entry(url: &str, body: &Value) -> Value {
    let post_data = json!({"mimeType": "application/json", "text": body.to_string()});
    json!({"request": {"method": "POST", "url": url, "postData": post_data}})
}

impl Workspace {
    fn write_har(&self, entries: impl IntoIterator<Item = Value>) {
        self.write_file("a.har", json!({"log": {"entries": Vec::from_iter(entries)}}).to_string());
    }

    /// Drafts `policy.toml` from `sources`, and asserts that it passes the check against them.
    #[track_caller]
    fn draft_policy(&self, sources: &str) -> String {
        let policy = self.run_command(&format!("policy suggest {sources}"), 0);
        self.write_file("policy.toml", &policy);
        self.run_command(&format!("policy check --policy policy.toml {sources}"), 0);
        policy
    }

    /// Masks `body` by the draft's shared rules and those of `route`.
    fn mask_by_draft(&self, route: &str, body: &Value) -> String {
        self.write_file("stdin", body.to_string());
        let arguments = MASK_JSON.split(' ').chain(["--policy", "policy.toml", "--route", route]);
        self.run_arguments(arguments, 0)
    }
}

#[test]
fn a_draft_keeps_no_personal_field_and_the_check_refuses_each() {
    let build_body = |index: usize| {
        let value = ["first", "second"][index % 2];
        json!({
            "hiv_status": value, "lupus_stage": value, "ownerTaxId": 7000 + index, "status": value,
            "born_at": "1980-01-01T00:00:00Z", "address": {"type": value, "line1": value},
            "access_token": value, "note": "ring the bell twice", "latitude": 51.5073,
        })
    };
    let workspace = Workspace::create();
    workspace
        .write_har((0..40).map(|index| build_entry("https://shop.test/a", &build_body(index))));
    let policy = workspace.draft_policy("--har a.har");
    assert_eq!(find_action(&policy, "request.status"), Some("keep"));
    assert_eq!(find_action(&policy, "request.lupus_stage"), Some("tokenize"));
    assert!(workspace.mask_by_draft("POST /a", &build_body(0)).contains(r#""latitude":51.51,"#));
    for field in
        "hiv_status ownerTaxId born_at address.type address.line1 access_token note".split(' ')
    {
        let selector = format!("request.{field}");
        assert_eq!(find_action(&policy, &selector), Some("tokenize"), "{field}");
        for (list_name, status) in [("keep", 1), ("keep_sensitive", 0)] {
            workspace
                .write_file("kept.toml", format!("inbound.'POST /a'.{list_name} = ['{selector}']"));
            let output =
                workspace.run_command("policy check --policy kept.toml --har a.har", status);
            assert_eq!(output.contains("error (kept_sensitive_data)"), status == 1, "{output}");
        }
    }
}

#[test]
fn a_draft_gives_a_preset_only_to_its_provider() {
    let body = json!({"customer": "Ann Lee", "reason": "chemotherapy"});
    let mut through_recorder = build_entry("http://127.0.0.1:81/v1/customers/cus_1", &json!({}));
    through_recorder["request"]["headers"] = json!([{"name": "User-Agent", "value": "Stripe/v1"}]);
    let workspace = Workspace::create();
    workspace
        .write_har([build_entry("http://127.0.0.1:82/v1/customers/101", &body), through_recorder]);
    let policy = workspace.draft_policy("--outbound-har a.har");
    assert!(policy.contains(r#"preset_hosts.stripe = ["127.0.0.1:81"]"#), "{policy}");
    let masked = workspace.mask_by_draft("POST 127.0.0.1:82/v1/customers/101", &body);
    assert!(!masked.contains("Ann") && !masked.contains("chemotherapy"), "{masked}");
}

#[test]
fn a_draft_knows_the_services_keys_paths_and_hosts_but_not_its_customers() {
    let names =
        ["Basil Price", "Ann Cart", "Margaret Lee", "Quentin Ode", "Ottoline Roe", "Zed Fox"];
    let entries = (0..30).map(|index| {
        let name = names[index % names.len()];
        let friend = format!("friend{}", char::from(b'a' + index as u8 % 26));
        let tenant = name.split(' ').next().unwrap().to_lowercase();
        let body =
            json!({"full_name": name, "price": 5, "basil": 1, "gizmo": null, "likes": {friend: 1}});
        build_entry(&format!("https://{tenant}.gullane.test/cart/basil"), &body)
    });
    let workspace = Workspace::create();
    workspace.write_har(entries);
    let policy = workspace.draft_policy("--har a.har");
    assert!(policy.contains(r#"[inbound."POST /cart/basil"]"#), "{policy}");
    assert!(policy.contains(r#"known_hosts = ["gullane.test"]"#), "{policy}");
    assert!(!policy.contains("friendz") && !policy.contains("margaret"), "{policy}");
    let body = json!({"price": 5, "basil": null, "gizmo": null, "fairweather": null});
    let masked = workspace.mask_by_draft("POST /cart/basil", &body);
    let kept_keys = ["price", "basil", "gizmo", "fairweather"].map(|key| masked.contains(key));
    assert_eq!(kept_keys, [true, true, true, false], "{masked}");
}

#[test]
fn a_draft_renames_no_declared_property() {
    let names = ["order_id", "thumb_1024", "threeds2.outcome", "Full Name", "価格", "20240101x"];
    let properties: Value = names.iter().map(|&name| (name, json!({"type": "string"}))).collect();
    let details = json!({"properties": properties, "additionalProperties": {"type": "string"}});
    let schema = json!({"properties": {"details": details}});
    let operation = json!({
        "parameters": [{"name": "threeds2.outcome", "in": "query"}],
        "requestBody": {"content": {"application/json": {"schema": schema}}},
    });
    let workspace = Workspace::create();
    let paths = json!({"/a/{base}...{head}": {"post": operation}});
    workspace.write_file("api.json", json!({"paths": paths}).to_string());
    workspace.draft_policy("--openapi api.json");
    let details: Value =
        names.iter().chain(&["fairweather"]).map(|&name| (name, Value::Null)).collect();
    let masked = workspace.mask_by_draft("POST /a/1...2", &json!({"details": details}));
    assert!(
        names.iter().all(|name| masked.contains(name)) && !masked.contains("fairweather"),
        "{masked}"
    );
}

#[test]
fn a_draft_reads_the_archives_that_exporters_write_and_passes_their_check() {
    let entries = r#"[
        {"request": {"method": "POST", "url": "https://shop.test/log", "headers": null, "postData":
            {"mimeType": "multipart/form-data", "params": [{"name": "cart", "value": {"id": 7}}, {"name": "page", "value": 2}]}},
         "response": null},
        {"request": {"method": "GET", "url": "https://shop.test/logo", "headers": [{"name": "x-note", "value": "cut \ud83d"}]},
         "response": {"content": {"mimeType": "image/png", "encoding": "base64", "text": "iVBORw0KGgo="}}},
        {"request": {"method": "PUT", "url": "https://shop.test/cart", "postData": {"mimeType": "application/json", "text": "{\"quantity\":1}"}},
         "response": {"content": {"mimeType": "text/plain; charset=utf-16", "text": "odd"}}},
        {"request": {"method": "PUT", "url": "https://shop.test/cart", "postData": {"mimeType": "application/json", "text": "{\"quantity\""}}}
    ]"#;
    let workspace = Workspace::create();
    workspace.write_file("a.har", format!(r#"{{"log": {{"entries": {entries}}}}}"#));
    let policy = workspace.draft_policy("--har a.har");
    for selector in ["request.cart.id", "request.page", "request.quantity"] {
        assert_eq!(find_action(&policy, selector), Some("keep"), "{policy}");
    }
    assert_eq!(policy.matches("cannot be decoded").count(), 1, "{policy}");
    workspace.write_file("policy.toml", "inbound.'* /{*rest}' = {}");
    workspace.run_command("policy check --policy policy.toml --har a.har", 1);
}

#[test]
fn the_check_only_warns_of_a_column_that_refers_to_a_credentials_row() {
    let workspace = Workspace::create();
    for (rule, status) in [
        ("table.grants.keep = ['apiKeyId', 'session_id']", 0),
        ("table.grants.keep = ['national_id']", 1),
        ("shared.keep = ['cookie.session_id']", 1),
    ] {
        workspace.write_file("policy.toml", rule);
        let output = workspace.run_command("policy check --policy policy.toml", status);
        assert!(output.contains("is kept, but"), "{output}");
    }
}

#[test]
fn a_draft_keeps_the_names_of_a_graphql_document_and_masks_its_literals() {
    let query = r#"query Basket { gizmos(owner: "Fairweather") { ...Sprocket } }"#;
    let body = json!({"operationName": "Basket", "query": query});
    let workspace = Workspace::create();
    workspace.write_har([build_entry("https://shop.test/graphql", &body)]);
    workspace.draft_policy("--har a.har");
    // The sample lacks this name.
    let body = json!({"query": query.replace("Sprocket", "Flange")});
    let masked = workspace.mask_by_draft("POST /graphql", &body);
    assert!(masked.contains("...Flange") && !masked.contains("Fairweather"), "{masked}");
}

#[test]
fn a_draft_tokenizes_a_search_field_with_one_value_that_parses_as_graphql() {
    let bodies = ["{pizza}", "flowers for Fairweather"].map(|query| json!({"query": query}));
    let workspace = Workspace::create();
    workspace.write_har(bodies.iter().map(|body| build_entry("https://shop.test/search", body)));
    workspace.draft_policy("--har a.har");
    let masked = workspace.mask_by_draft("POST /search", &bodies[1]);
    assert!(!masked.contains("Fairweather"), "{masked}");
}

#[test]
fn a_draft_masks_a_link_to_the_service_by_its_route() {
    let body = json!({"item": "https://shop.test/api/products/17/", "site": "https://ann.test/cv"});
    let workspace = Workspace::create();
    workspace.write_har([build_entry("https://shop.test/api/basket/", &body)]);
    workspace.draft_policy("--har a.har");
    let masked = workspace.mask_by_draft("POST /api/basket/", &body);
    assert!(masked.contains("shop.test/api/products/17/") && !masked.contains("ann."), "{masked}");
}

#[test]
fn a_draft_declares_signed_cookies_and_webhooks() {
    // The payload is {"user_id":7}.
    for (cookie, format) in [
        ("session=eyJ1c2VyX2lkIjo3fQ.aX9c2g.c2lnbmF0dXJlc2lnbmF0dXJlc2ln", "flask"),
        ("sessionid=eyJ1c2VyX2lkIjo3fQ:1vQx2a:c2lnbmF0dXJlc2lnbmF0dXJlc2ln", "django"),
        ("session=eyJ1c2VyX2lkIjo3fQ==; session.sig=c2lnbmF0dXJlc2lnbmF0dXJlc2l", "cookie-session"),
    ] {
        let mut entry = build_entry("https://shop.test/a", &json!({}));
        entry["request"]["headers"] = json!([
            {"name": "cookie", "value": format!("{cookie}; theme=dark")},
            {"name": "stripe-signature", "value": "t=1,v1=00"},
        ]);
        let workspace = Workspace::create();
        workspace.write_har([entry]);
        let policy = workspace.draft_policy("--har a.har");
        let formats = policy.lines().filter_map(|line| line.strip_prefix("format = "));
        assert_eq!(Vec::from_iter(formats), [&format!("\"{format}\""), "\"stripe\""], "{policy}");
        let selector = format!("cookie.{}.user_id", cookie.split('=').next().unwrap());
        assert_eq!(find_action(&policy, &selector), Some("keep"), "{policy}");
    }
}

#[test]
fn a_draft_and_the_check_judge_a_body_by_its_route() {
    let workspace = Workspace::create();
    for (path, field, value, expected) in [
        ("diagnoses", "type", "leukemia", "tokenize"),
        ("date-of-birth", "date", "1980-03-21", "tokenize"),
        ("address", "zone", "ZX1-9QT", "tokenize"),
        ("sessions", "id", "9f2c7a1be4d04c6f8a3b5e7d1c0f9a62", "tokenize"),
        ("sessions", "expires_at", "2026-03-21", "keep"),
        ("mobile/orders", "type", "pickup", "keep"),
        ("api/health", "status", "up", "keep"),
    ] {
        workspace
            .write_har([build_entry(&format!("https://shop.test/{path}"), &json!({field: value}))]);
        let policy = workspace.draft_policy("--har a.har");
        assert_eq!(find_action(&policy, &format!("request.{field}")), Some(expected), "{policy}");
        workspace
            .write_file("kept.toml", format!("inbound.'POST /{path}'.keep = ['request.{field}']"));
        workspace.run_command(
            "policy check --policy kept.toml --har a.har",
            (expected != "keep").into(),
        );
    }
}

#[test]
fn the_check_refuses_a_wildcard_that_keeps_sensitive_data() {
    let workspace = Workspace::create();
    workspace.write_file("policy.toml", "inbound.'POST /a'.keep = ['body.**.status', 'request.*']");
    for (body, status) in [
        (json!({"status": "new"}), 0),
        (json!({"status": "new", "hiv": {"status": "positive"}}), 1),
        (json!({"status": "new", "passport_no": "533380006"}), 1),
    ] {
        workspace.write_har([build_entry("https://shop.test/a", &body)]);
        workspace.run_command("policy check --policy policy.toml --har a.har", status);
    }
}

#[test]
fn a_draft_names_no_customers_host_that_the_service_calls() {
    let hosts = ["marguerite", "ignatius", "perpetua", "api"];
    let workspace = Workspace::create();
    workspace
        .write_har(hosts.map(|it| build_entry(&format!("https://{it}.shops.test/a"), &json!({}))));
    let policy = workspace.draft_policy("--outbound-har a.har");
    assert_eq!(
        hosts.map(|host| policy.contains(&format!("{host}."))),
        [false, false, false, true],
        "{policy}"
    );
    assert!(policy.contains("POST *.shops.test/a"), "{policy}");

    let hosts = ["marguerite.shops.test", "graph.social.test"];
    workspace.write_har(hosts.map(|host| build_entry(&format!("https://{host}/a"), &json!({}))));
    let policy = workspace.draft_policy("--outbound-har a.har");
    assert_eq!(hosts.map(|host| policy.contains(host)), [false, true], "{policy}");
}

#[test]
fn under_an_unknown_subject_a_draft_keeps_only_states_and_bookkeeping() {
    let build_body = |index: usize| {
        let label = ["lupus", "leukemia"][index % 2];
        json!({
            "id": index, "type": label, "rate": 7.2, "date": "2026-01-31", "status": "active",
            "created_at": "2026-01-31T12:00:00Z", "currency": "GBP", "finding": {"status": label},
        })
    };
    let selectors = "id status created_at currency type finding.status rate date";
    for (path, expected) in [
        ("users/ID/conditions", "id status created_at currency"),
        ("conditions", "id status created_at currency rate date"),
        ("users/ID/history", "id status created_at currency rate date"),
        ("products", "id status created_at currency type rate date"),
    ] {
        let workspace = Workspace::create();
        workspace.write_har((0..40).map(|index| {
            let path = path.replace("ID", &index.to_string());
            build_entry(&format!("https://shop.test/{path}"), &build_body(index))
        }));
        let policy = workspace.draft_policy("--har a.har");
        let is_kept =
            |name: &&str| find_action(&policy, &format!("request.{name}")) == Some("keep");
        assert_eq!(
            Vec::from_iter(selectors.split(' ').filter(is_kept)).join(" "),
            expected,
            "{policy}"
        );
    }
}

#[test]
fn a_draft_names_no_customers_own_domain() {
    let workspace = Workspace::create();
    workspace.write_har([build_entry("https://fairweather.test/hook", &json!({}))]);
    let policy = workspace.draft_policy("--outbound-har a.har");
    assert!(!policy.contains("fairweather"), "the draft has the customer's domain");
    let request = Request {
        method: "POST".into(),
        authority: "fairweather.test".into(),
        target: "/hook".into(),
        ..Request::default()
    };
    let exchange = Exchange { request, outcome: Outcome::Failure(Failure::Reset) };
    let mut masker = Masker::new(&Key::from_bytes([7; 32]), &Policy::parse(&policy).unwrap());
    let masked = masker.mask_exchange(Direction::Outbound, &exchange).unwrap().request;
    assert!(!masked.authority.contains("fairweather") && masked.target == "/hook", "{policy}");

    let body = json!({"callback": "https://hooks.fairweather.test/hook"});
    workspace.write_file(
        "in.har",
        json!({"log": {"entries": [build_entry("https://shop.test/a", &body)]}}).to_string(),
    );
    workspace.write_har([build_entry("https://hooks.fairweather.test/hook", &json!({}))]);
    let policy = workspace.draft_policy("--har in.har --outbound-har a.har");
    assert!(!policy.contains("fairweather"), "{policy}");
}

#[test]
fn a_draft_neither_names_nor_keeps_a_key_that_is_a_postcode() {
    let body = json!({
        "areas": {"SW1A1AA": {"count": 1}},
        "by_zip": {"90210": {"count": 1}},
        "postcodes": {"EH1": {"count": 1}},
    });
    let workspace = Workspace::create();
    workspace.write_har([build_entry("https://api.shop.test/totals", &body)]);
    let policy = workspace.draft_policy("--outbound-har a.har");
    assert!(!policy.contains("SW1A1AA") && !policy.contains("EH1"), "{policy}");
    let has_key_rule =
        |line: &str| line.contains(".by_zip\"") && line.contains("keys look like data");
    assert!(policy.lines().any(has_key_rule), "{policy}");
}

#[test]
fn a_draft_keeps_a_number_in_a_path_only_if_it_is_the_key_of_a_record() {
    let workspace = Workspace::create();
    for (path, body, is_kept) in [
        ("gift-cards/7012345678901234", json!({"gift_card_id": 7}), false),
        ("subscribers/447912345678", json!({}), false),
        ("codes/483920", json!({}), false),
        ("hooks/9f86d081884c7d659a2feaa0c55ad015", json!({}), false),
        ("invitations/6d92078a-8246-4ba4-ae5b-76104861e7dc", json!({}), false),
        ("invitations/17", json!({}), true),
        ("orders/483920", json!({"order_id": 483_001}), true),
        ("receipts/483920", json!({"invoice_id": 483_920}), true),
        ("archives/2026", json!({}), true),
        (
            "orders/6d92078a-8246-4ba4-ae5b-76104861e7dc",
            json!({"order_id": "0b1c9f3e-52d7-4c1a-9e64-a3f7c2d81b5e"}),
            true,
        ),
        ("orders/48392017", json!({"order_id": 48_390_000}), true),
        ("orders/507f1f77bcf86cd799439011", json!({"_id": "507f1f77bcf86cd799439011"}), true),
    ] {
        workspace.write_har([build_entry(&format!("https://shop.test/{path}"), &body)]);
        let policy = workspace.draft_policy("--har a.har");
        let selector = policy.split('"').find(|text| text.starts_with("path.")).unwrap();
        assert_eq!(find_action(&policy, selector) == Some("keep"), is_kept, "{path}: {policy}");
    }
}

#[test]
fn a_draft_lists_no_parameter_of_a_location_under_the_route_that_sends_it() {
    let mut creation = build_entry("https://shop.test/orders", &json!({}));
    let headers = json!([{"name": "location", "value": "/orders/7"}]);
    creation["response"] = json!({"status": 201, "headers": headers, "content": {}});
    let lookup = json!({"request": {"method": "GET", "url": "https://shop.test/orders/7"}});
    let workspace = Workspace::create();
    workspace.write_har([creation, lookup]);
    let policy = workspace.draft_policy("--har a.har");
    let parsed = Policy::parse(&policy).unwrap();
    let expected = ("inbound.\"GET /orders/{order_id}\"", vec!["path", "order_id"]);
    assert_eq!(Vec::from_iter(parsed.list_kept_fields()), [expected], "{policy}");
}

#[test]
fn a_draft_keeps_no_credential_that_is_a_short_number_in_a_path() {
    let workspace = Workspace::create();
    workspace.write_har([build_entry("https://shop.test/downloads/482913", &json!({}))]);
    let policy = workspace.draft_policy("--har a.har");
    assert_ne!(find_action(&policy, "path.download_id"), Some("keep"));
}

#[test]
fn a_draft_masks_what_a_later_request_has_beyond_the_samples() {
    let workspace = Workspace::create();
    let body = json!({
        "quantity": 2, "product_id": 48_392, "has_diabetes": true,
        "stock": { "48392": null }, "deliveries": { "90210": null }, "options": { "size": null },
    });
    let mut entry = build_entry("https://shop.test/orders", &json!({}));
    entry["request"]["method"] = "POST".into();
    entry["request"]["postData"] =
        json!({ "mimeType": "application/json", "text": body.to_string() });
    workspace.write_har([entry]);
    let policy = workspace.draft_policy("--har a.har");
    let mut masker = Masker::new(&Key::from_bytes([7; 32]), &Policy::parse(&policy).unwrap());
    let body = json!({
        "quantity": "for Fairweather", "product_id": 51_207, "has_diabetes": true,
        "stock": { "51207": null }, "deliveries": { "941103": null }, "options": { "size": null, "position": null },
    });
    let request = Request {
        method: "POST".into(),
        target: "/orders".into(),
        headers: [("content-type", "application/json")].into_iter().collect(),
        body: body.to_string().into_bytes().into(),
        ..Request::default()
    };
    let exchange = Exchange { request, outcome: Outcome::Failure(Failure::Reset) };
    let masked = masker.mask_exchange(Direction::Inbound, &exchange).unwrap().request.body;
    let masked = str::from_utf8(&masked).unwrap();
    let texts = ["Fairweather", "diabetes", "941103", "position", ":51207", "\"51207\"", "size"];
    let stored_texts = Vec::from_iter(texts.into_iter().filter(|text| masked.contains(text)));
    assert_eq!(stored_texts, [":51207", "\"51207\"", "size"], "{policy}");
}

#[test]
fn a_draft_redacts_special_category_data_whose_tokens_can_be_enumerated() {
    let workspace = Workspace::create();
    let body = json!({ "hiv_status": "pos", "diagnosis": "schizophrenia", "diagnosis_id": 7 });
    workspace.write_har([build_entry("https://shop.test/forms", &body)]);
    let policy = workspace.draft_policy("--har a.har");
    let actions = ["hiv_status", "diagnosis", "diagnosis_id"]
        .map(|key| find_action(&policy, &format!("request.{key}")));
    assert_eq!(actions, ["redact", "tokenize", "tokenize"].map(Some), "{policy}");
}

#[test]
fn a_draft_keeps_no_credential_that_is_a_uuid_in_a_path() {
    let workspace = Workspace::create();
    let url = "https://shop.test/downloads/6d92078a-8246-4ba4-ae5b-76104861e7dc";
    workspace.write_har([build_entry(url, &json!({}))]);
    let policy = workspace.draft_policy("--har a.har");
    assert_ne!(find_action(&policy, "path.download_id"), Some("keep"));
}

#[test]
fn a_draft_keeps_a_subject_that_is_a_users_key_and_the_provider_of_a_webhook() {
    let workspace = Workspace::create();
    // The claims are `{"sub":"17"}` and `{"sub":"ann"}`.
    for (claims, expected) in [("eyJzdWIiOiIxNyJ9", "keep"), ("eyJzdWIiOiJhbm4ifQ", "tokenize")] {
        let mut entry = build_entry("https://shop.test/webhooks/stripe", &json!({"user_id": 17}));
        let value = format!("Bearer eyJhbGciOiJIUzI1NiJ9.{claims}.c2lnbmF0dXJlc2lnbmF0dXJl");
        entry["request"]["headers"] = json!([{"name": "authorization", "value": value}]);
        workspace.write_har([entry]);
        let policy = workspace.draft_policy("--har a.har");
        assert_eq!(find_action(&policy, "claim.sub"), Some(expected), "{policy}");
        assert!(policy.contains("POST /webhooks/stripe"), "{policy}");
    }
}

#[test]
fn a_draft_lists_every_kept_label_in_a_decision() {
    let names = "brand carrier category channel class color cuisine currency direction encoding environment \
        format frequency kind language layout level locale method mode operation packaging period phase plan \
        platform priority processor protocol provider role scope slot stage status step strategy theme";
    let build_body = |value: &dyn Fn(usize) -> String| -> Value {
        names.split_whitespace().enumerate().map(|(index, name)| (name, value(index))).collect()
    };
    let workspace = Workspace::create();
    let body = build_body(&|index| {
        if index == 37 {
            "Xq7".into()
        } else if index == 36 {
            String::new()
        } else {
            format!("new{index}")
        }
    });
    workspace.write_har([build_entry("https://shop.test/orders", &body)]);
    let policy = workspace.draft_policy("--har a.har");
    let headers = Vec::from_iter(policy.lines().filter(|line| line.starts_with("[decision.")));
    assert_eq!((headers.len(), headers[0]), (38, "[decision.theme]"), "{policy}");
    let count_stored = |value: &str| {
        workspace
            .mask_by_draft("POST /orders", &build_body(&|_| value.into()))
            .matches(value)
            .count()
    };
    assert_eq!(["Fairweather", "pending"].map(count_stored), [38, 38], "{policy}");

    workspace
        .write_file("policy.toml", policy.replace("action = \"keep\"", "action = \"tokenize\""));
    assert_eq!(["Fairweather", "pending"].map(count_stored), [0, 0], "{policy}");
}

#[test]
fn a_draft_lists_an_addresses_country_and_replaces_its_fixed_label() {
    let build_body = |country: &str, scheme: &str| json!({"address": {"country": country, "scheme": scheme, "floor": "garden", "city": "Reading"}});
    let workspace = Workspace::create();
    workspace.write_har((0..12).map(|index| {
        build_entry(
            "https://shop.test/orders",
            &build_body(if index < 2 { "FR" } else { "DE" }, "full"),
        )
    }));
    let policy = workspace.draft_policy("--har a.har");
    assert!(policy.contains("[decision.address_country]"), "{policy}");
    assert!(
        !workspace.mask_by_draft("POST /orders", &build_body("Gullane", "")).contains("Gullane")
    );
    let masked = workspace.mask_by_draft("POST /orders", &build_body("IS", "other"));
    let texts = ["DE", "full", "IS", "other", "garden", "Reading"];
    assert_eq!(Vec::from_iter(texts.into_iter().filter(|it| masked.contains(it))), ["full", "IS"]);
}

#[test]
fn a_draft_declares_long_identifiers_and_phone_numbers_without_their_plus() {
    let body =
        json!({"order_id": "4000000000001111", "phone": "+420 212 345 678", "fax": "420212345678"});
    let workspace = Workspace::create();
    workspace.write_har([build_entry("https://shop.test/orders", &body)]);
    workspace.draft_policy("--har a.har");
    let body =
        json!({"order_id": "4242424242424242", "phone": "+420298765432", "fax": "420298765432"});
    let masked: Value =
        serde_json::from_str(&workspace.mask_by_draft("POST /orders", &body)).unwrap();
    assert_eq!(masked["order_id"], body["order_id"]);
    assert_ne!(masked["fax"], body["fax"]);
    assert_eq!(masked["phone"], format!("+{}", masked["fax"].as_str().unwrap()));
}

#[test]
fn a_draft_keeps_a_servlets_path_and_masks_its_session_id() {
    let workspace = Workspace::create();
    workspace.write_har([build_entry("https://shop.test/cart;jsessionid=9F2C7A1B", &json!({}))]);
    let policy = workspace.draft_policy("--har a.har");
    assert!(policy.contains("POST /cart;jsessionid={jsessionid}"), "{policy}");
    assert_eq!(find_action(&policy, "path.jsessionid"), Some("tokenize"), "{policy}");
}

#[test]
fn the_check_names_what_an_earlier_draft_keeps_without_a_reason_or_a_type() {
    let workspace = Workspace::create();
    let body = json!({"nut_free": true, "slot": "morning", "quantity": 2, "results": {"447700900731": 1, "150": 1}});
    workspace.write_har([build_entry("https://shop.test/orders", &body)]);
    let rules = "[inbound.'POST /orders']
        keep = ['request.nut_free', 'request.slot', 'request.quantity']
        types = { number = ['request.quantity'], id_map = ['request.results'] }";
    let list_named_fields = |policy: &str| {
        workspace.write_file("policy.toml", policy);
        let output = workspace.run_command("policy check --policy policy.toml --har a.har", 0);
        let lines = output.lines().filter(|line| line.contains("an earlier release's draft"));
        Vec::from_iter(lines.map(|line| line.split('`').nth(1).unwrap().to_owned()))
    };
    let expected = ["request.nut_free", "request.results", "request.slot"];
    assert_eq!(list_named_fields(&format!("# A draft by shadowtee\n{rules}")), expected);
    assert_eq!(list_named_fields(rules), [""; 0]);
    assert_eq!(list_named_fields(&workspace.draft_policy("--har a.har")), [""; 0]);
}

#[test]
fn a_draft_names_no_repeated_key_of_a_map_and_the_check_finds_those_of_an_earlier_draft() {
    let names = ["jkowalski", "mokonkwo", "tnakamura", "lfernandez", "alindqvist", "kprzybylski"];
    let workspace = Workspace::create();
    workspace.write_har(names.repeat(2).into_iter().map(|name| {
        build_entry(
            "https://shop.test/posts",
            &json!({"reactions": {name: "like"}, "vorname": "x"}),
        )
    }));
    let policy = workspace.draft_policy("--har a.har");
    assert!(policy.contains("vorname") && !names.iter().any(|it| policy.contains(it)), "{policy}");

    let rules = "[inbound.'POST /posts']\ntokenize = ['request.reactions.jkowalski']";
    workspace.write_file("policy.toml", format!("# A draft by shadowtee\n{rules}"));
    let output = workspace.run_command("policy check --policy policy.toml --har a.har", 0);
    let is_warning =
        |line: &str| line.contains("`request.reactions`") && line.contains("1 of its keys");
    assert!(output.lines().any(is_warning) && !output.contains("jkowalski"), "{output}");
}

#[test]
fn a_draft_gives_one_action_to_fields_that_share_one_uuid() {
    let uuid = "6d92078a-8246-4ba4-ae5b-76104861e7dc";
    let workspace = Workspace::create();
    let body = json!({"item_id": uuid, "access_token": uuid});
    workspace.write_har([build_entry("https://shop.test/orders", &body)]);
    let policy = workspace.draft_policy("--har a.har");
    assert_eq!(find_action(&policy, "request.item_id"), Some("tokenize"), "{policy}");
}

#[test]
fn a_draft_masks_a_card_in_a_field_whose_long_identifiers_cannot_be_cards() {
    let workspace = Workspace::create();
    let body = json!({"order_id": "1769860800123456"});
    workspace.write_har([build_entry("https://shop.test/orders", &body)]);
    workspace.draft_policy("--har a.har");
    for (value, is_kept) in [("1769860800654321", true), ("4242424242424242", false)] {
        let masked = workspace.mask_by_draft("POST /orders", &json!({"order_id": value}));
        assert_eq!(masked.contains(value), is_kept, "{masked}");
    }
}

use shadowtee_masking::{Direction, Key, Masker, Policy};

use crate::{assert_body, build_exchange, create_masker};

#[test]
fn fingerprint_depends_on_the_key_and_rules_but_not_on_spelling() {
    let text = "[shared]\nkeep = ['header.x-a', 'body.items[].id']\n[inbound.'GET /a']\n";
    let fingerprint = create_masker(text).fingerprint();
    let respelled = "\u{feff}# comment\r\n[inbound.'get  /a']\r\n[shared]\r\nkeep = ['body.items.id', 'header.X-A']\r\n";
    assert_eq!(create_masker(respelled).fingerprint(), fingerprint);
    for (from, to) in [
        ("keep", "redact"),
        ("x-a", "x-b"),
        ("GET", "PUT"),
        ("inbound", "outbound"),
        ("items[]", "*"),
    ] {
        assert_ne!(create_masker(&text.replace(from, to)).fingerprint(), fingerprint, "{to}");
    }
    let with_operations = create_masker(&format!("graphql_operation_routes = true\n{text}"));
    assert_ne!(with_operations.fingerprint(), fingerprint);
    assert_ne!(
        Masker::new(&Key::from_bytes([8; 32]), &Policy::parse(text).unwrap()).fingerprint(),
        fingerprint
    );
}

#[test]
fn a_route_wins_over_shared_rules_and_the_stricter_rule_wins_a_tie() {
    let policy = r#"
        shared = { keep = ["body.**.id", 'body."a.b"', "body.prices.*"], tokenize = ["body.passport", "body.user"] }
        inbound."POST /" = { keep = ["request.user.id", "response.other"], tokenize = ["request.id"] }
    "#;
    let template = r#"{"id":«11»,"x":{"id":12},"passport":{"id":«13»},"user":{"id":14},"other":«15»,"a.b":16,"prices":{"gbp":17,"x":{"y":«18»}}}"#;
    assert_body(policy, "application/json", template);
}

#[test]
fn the_most_specific_route_matches() {
    let routes = [
        "* /{*rest}",
        "GET /a/{id}",
        "GET /a/new",
        "GET /a/{id}.csv",
        "GET *.test/b/{x}",
        "GET other.test/c",
    ];
    let policy =
        Policy::parse(&routes.map(|route| format!("[inbound.'{route}']\n")).concat()).unwrap();
    for (request_line, expected) in [
        ("GET /a/new?x=/", "/a/new"),
        ("HEAD /a/newer", "/a/{id}"),
        ("GET /a/1.csv", "/a/{id}.csv"),
        ("GET /a/", "/{*rest}"),
        ("GET /a/1/2", "/{*rest}"),
        ("PUT /a/1", "/{*rest}"),
        ("GET /b/1", "/b/{x}"),
        ("GET /c", "/{*rest}"),
    ] {
        let mut request = build_exchange(request_line, &[], b"").request;
        request.authority = "Shop.TEST:8080".into();
        assert_eq!(
            policy.get_route_template(Direction::Inbound, &request),
            expected,
            "{request_line}"
        );
    }
}

#[test]
fn errors_name_the_key_and_the_value() {
    for (text, expected_parts) in [
        ("shared.kepe = []", ["shared", "kepe"]),
        ("presets = ['strpe']", ["presets", "strpe"]),
        ("shared.keep = ['total']", ["shared.keep", "must start with"]),
        ("shared.keep = ['body.**']", ["body.**", "leaves"]),
        ("shared.keep = ['body.items[0].id']", ["items[0]", "items[].id"]),
        ("shared = { keep = ['body.a'], redact = ['body.a'] }", ["shared.redact", "body.a"]),
        ("inbound.'/orders' = {}", ["/orders", "METHOD"]),
        ("inbound.'GET /orders/:id' = {}", ["/orders/:id", "{name}"]),
        ("inbound.'GET /a/{x}'.keep = ['path.y']", ["GET /a/{x}", "path.y"]),
        ("inbound.'GET /a'.keep = ['claim.sub']", ["claim.sub", "[shared]"]),
        ("inbound = { 'GET /a/{x}' = {}, 'GET /a/{y}' = {} }", ["/a/{x}", "/a/{y}"]),
    ] {
        let error = Policy::parse(text).unwrap_err();
        let message =
            format!("{error}: {:?}", std::error::Error::source(&error).map(ToString::to_string));
        assert!(expected_parts.iter().all(|part| message.contains(part)), "{message}");
    }
}

#[test]
fn a_decision_is_the_rules_of_its_sections_unless_a_section_has_its_own() {
    let decision = "[decision.status]
        action = 'keep'
        shared = ['query.status']
        inbound.'GET /a' = ['response.status', 'response.stage']
        table.orders = ['status']\n";
    let with_decision = format!("{decision}[inbound.'GET /a']\nredact = ['response.stage']");
    let expanded = "shared.keep = ['query.status']
        inbound.'GET /a' = { keep = ['response.status'], redact = ['response.stage'] }
        table.orders.keep = ['status']";
    assert_eq!(create_masker(&with_decision).fingerprint(), create_masker(expanded).fingerprint());

    let conflict = "\n[decision.other]\naction = 'tokenize'\ntable.orders = ['status']";
    for (text, expected) in [
        (decision.into(), "the route needs a section"),
        (with_decision + conflict, "has the same selector"),
    ] {
        let error = Policy::parse(&text).err().unwrap();
        let message = format!("{error} {}", std::error::Error::source(&error).unwrap());
        assert!(message.contains(expected), "{message}");
    }
}

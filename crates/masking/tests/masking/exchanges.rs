use base64::Engine;
use base64::engine::general_purpose::{STANDARD, URL_SAFE_NO_PAD};
use shadowtee_capture::{
    CaptureId, CaptureKind, DropReason, Exchange, Failure, Headers, MonotonicTime, Outcome,
    PartialResponse, PayloadDecoder, RawCapture, RawOrigin, Response, SessionHash, Slot, Timestamp,
};
use shadowtee_masking::Direction;

use crate::{build_exchange, create_masker, expand_template, mask_request, tokenize};

const POLICY: &str = r#"
    shared.keep = ["claim.role", "cookie.theme"]
    [inbound."GET /users/{user}/orders/{id}.json"]
    keep = ["path.id", "query.page", "query.full", "header.X-Version"]
    [inbound."* /files/{*name}"]
"#;

fn build_capture(origin: RawOrigin, exchange: Exchange) -> RawCapture {
    RawCapture {
        body_interval: None,
        body_pause: None,
        turns: Vec::new(),
        is_oversized: false,
        id: CaptureId([1; 16]),
        origin,
        started_at: MonotonicTime(5),
        responded_at: MonotonicTime(12),
        exchange,
    }
}

#[test]
fn masks_path_parameters_and_the_query() {
    for template in [
        "/users/«ann»%40«example».test/orders/17.json?page=2&q=«Ann»+«Lee»&full&«Margaret»",
        "/files/«Margaret»/«cv»?page=«2»",
        "/«other»/«Margaret»;«v»=«1»/",
    ] {
        let (target, expected) = expand_template(template);
        assert_eq!(
            mask_request(POLICY, &format!("GET {target}"), &[], b"").unwrap().target,
            expected
        );
    }
}

#[test]
fn masks_headers_and_trailers() {
    let templates = [
        ("x-version", "3.1"),
        ("x-user", "«Margaret»"),
        ("user-agent", "app/1.2 («ann@example.test»)"),
        ("authorization", "Bearer «opaque123»"),
        ("cookie", "theme=dark; sid=«abc123»; «Margaret»; j=%7B%22n%22%3A%22«Ann»%22%7D"),
        (
            "set-cookie",
            "sid=«abc123»; Path=/; Expires=Thu, 07 Jan 2027 08:05:09 GMT; HttpOnly; by=«Ann»; «Lee»",
        ),
        ("set-cookie", "a=«b»; Path=/users/«a»/; Domain=shop.test"),
        ("set-cookie", "a=«b»; Path=/users/«a»/orders/1.json"),
        ("set-cookie", "a=«b»; Path=/users/«ann»/orders/17.json"),
        ("set-cookie", "a=«b»; path=/«home»/«Margaret»"),
        ("location", "https://shop.test/users/«ann»/orders/17.json?page=2&t=«secret»#«Ann»"),
        ("baggage", "user=«Ann»,shadowtee=07070707070707070707070707070707-12"),
        ("content-disposition", "attachment; filename=\"«Margaret».pdf\""),
        ("content-type", "text/plain; charset=utf-8; name=«Margaret»"),
        ("content-length", "120"),
    ];
    let headers =
        Headers::from_iter(templates.map(|(name, value)| (name, expand_template(value).0)));
    let expected =
        Headers::from_iter(templates.map(|(name, value)| (name, expand_template(value).1)));
    let mut exchange = build_exchange("GET /users/a/orders/1.json", &[], b"");
    exchange.request.headers = headers.clone();
    exchange.outcome = Outcome::Response(Response {
        headers: headers.clone(),
        trailers: headers,
        ..Response::default()
    });
    let masked = create_masker(POLICY).mask_exchange(Direction::Inbound, &exchange).unwrap();
    let response = masked.outcome.response().unwrap();
    assert_eq!(masked.request.headers, expected);
    assert_eq!([&response.headers, &response.trailers], [&expected; 2]);
}

#[test]
fn a_truncated_body_keeps_only_its_complete_documents() {
    let mut masker = create_masker("shared.keep = ['body.note']");
    let mut mask_partial = |content_type: &str, coding: &str, body: &[u8]| {
        let fields =
            [("content-type", content_type), ("content-encoding", coding), ("x-user", "Ann")];
        let (headers, body) = (Headers::from_iter(fields), body.to_vec().into());
        let response = Response { status: 202, headers, body, ..Response::default() };
        let (failure, body_duration) = (Failure::Timeout, Default::default());
        let mut exchange = build_exchange("GET /", &[], b"");
        exchange.outcome =
            Outcome::Partial(PartialResponse { response, failure, body_duration }.into());
        let outcome = masker.mask_exchange(Direction::Outbound, &exchange).unwrap().outcome;
        let response = outcome.received_response().unwrap();
        assert_eq!((response.status, outcome.failure()), (202, Some(failure)));
        assert_eq!(response.headers.get("x-user"), Some(tokenize("Ann").as_bytes()));
        String::from_utf8(response.body.to_vec()).unwrap()
    };
    let document = r#"{"note":"«ann@shop.test»","items":[{"name":"«Ann»"}]}"#;
    for (content_type, unit, unit_count) in [
        ("application/json", document.to_owned(), 1),
        ("application/x-ndjson", format!("{document}\n"), 2),
        ("text/event-stream", "data: «Ann»\ndata: «Lee»\n\n".to_owned(), 2),
        ("text/event-stream", "data: «Ann»\r\n\r\n".to_owned(), 2),
    ] {
        let (unit, masked_unit) = expand_template(&unit);
        let body = unit.repeat(unit_count);
        for length in 0..=body.len() {
            let masked = mask_partial(content_type, "identity", &body.as_bytes()[..length]);
            assert_eq!(masked, masked_unit.repeat(length / unit.len()), "{:?}", &body[..length]);
        }
    }
    for (content_type, coding, body) in [
        ("application/json", "identity", &b"42424242"[..]),
        ("application/x-www-form-urlencoded", "identity", b"note=42424242"),
        ("image/png", "identity", b"\x89PNG"),
        ("application/json", "gzip", b"\x1f\x8b\x08"),
    ] {
        assert_eq!(mask_partial(content_type, coding, body), "", "{content_type} {coding}");
    }
}

#[test]
fn masks_a_jwt_per_claim_wherever_it_appears() {
    let encode_jwt = |claims: &str, signature| {
        [
            URL_SAFE_NO_PAD.encode(r#"{"alg":"RS256","kid":"k1"}"#),
            URL_SAFE_NO_PAD.encode(claims),
            signature,
        ]
        .join(".")
    };
    let (claims, masked_claims) =
        expand_template(r#"{"sub":"«1234»","role":"admin","exp":1799345340,"name":"«Ann»"}"#);
    let (jwt, expected) =
        (encode_jwt(&claims, "x-_9".into()), encode_jwt(&masked_claims, "AAAA".into()));
    let headers =
        [("authorization", &*format!("Bearer {jwt}")), ("cookie", &format!("theme={jwt}"))];
    let body = format!(r#"{{"token":"{jwt}"}}"#);
    let masked =
        mask_request(POLICY, &format!("GET /files/?t={jwt}"), &headers, body.as_bytes()).unwrap();
    assert_eq!(format!("{masked:?}").matches(&expected).count(), 4, "{masked:?}");
}

#[test]
fn basic_credentials_lose_their_password() {
    let encode =
        |user: &str, password| format!("Basic {}", STANDARD.encode(format!("{user}:{password}")));
    let masked =
        mask_request("", "GET /", &[("authorization", &encode("ann", "hunter2"))], b"").unwrap();
    assert_eq!(
        masked.headers.get("authorization").unwrap(),
        encode(&tokenize("ann"), "Redacted-0000").as_bytes()
    );
}

#[test]
fn builds_a_record_that_decodes_to_the_masked_exchange() {
    let mut masker = create_masker(POLICY);
    let session = SessionHash::from_key(b"42");
    let origin = RawOrigin::Inbound { session, call_slot: Slot::from_hash(3) };
    let raw = build_capture(origin, build_exchange("PUT /files/Margaret", &[], b"Margaret"));
    let masked = masker.mask_capture(&raw, Timestamp(99)).unwrap();
    let capture = PayloadDecoder::new().unwrap().decode(masked.record()).unwrap();
    assert_eq!(capture.exchange.request.body, tokenize("Margaret"));
    assert_eq!((&*capture.route, capture.latency.as_nanos()), ("/files/{*name}", 7));
    assert_eq!((capture.header.slot, capture.header.timestamp), (session.slot(), Timestamp(99)));
    let session = masker.derive_session_id(session);
    assert_eq!(
        capture.header.kind,
        CaptureKind::Inbound { session, call_slot: Slot::from_hash(3) }
    );
}

#[test]
fn drops_an_undeclared_request_and_saves_an_undeclared_call() {
    let mut masker = create_masker(POLICY);
    let exchange = build_exchange("POST /users/Margaret", &[], b"");
    let origin = RawOrigin::Inbound { session: SessionHash(1), call_slot: Slot::default() };
    let error =
        masker.mask_capture(&build_capture(origin, exchange.clone()), Timestamp(1)).unwrap_err();
    assert_eq!((error.reason, &*error.route), (DropReason::UndeclaredRoute, "POST /{}/{}"));
    let call =
        masker.mask_capture(&build_capture(RawOrigin::UncorrelatedCall, exchange), Timestamp(1));
    assert!(!call.unwrap().is_route_declared());
}

#[test]
fn lists_a_bounded_number_of_unclassified_fields_without_data() {
    let mut masker = create_masker(POLICY);
    let body = br#"{"to":{"ann@example.test":1,"Ann Lee":2},"items":[{"sku":1},{"sku":2}]}"#;
    masker.mask_exchange(Direction::Inbound, &build_exchange("PUT /files/a", &[], body)).unwrap();
    let fields = masker.get_unclassified_fields();
    let counts: Vec<_> = fields.iter().map(|field| (&*field.selector, field.value_count)).collect();
    assert_eq!(counts, [("path.name", 1), ("request.items.sku", 2), ("request.to.*", 2)]);
    assert_eq!(fields[0].route, "PUT /files/{*name}");

    let query: String =
        (0..3000).map(|index| format!("a{}.b{}=1&", index / 60, index % 60)).collect();
    masker
        .mask_exchange(Direction::Inbound, &build_exchange(&format!("GET /?{query}"), &[], b""))
        .unwrap();
    assert_eq!(masker.get_unclassified_fields().len(), 1024);
}

#[test]
fn reports_a_map_that_is_keyed_by_names_as_one_field() {
    let mut masker = create_masker(POLICY);
    for index in 0..2000_u32 {
        let name = String::from_iter(
            [index / 676, index / 26, index].map(|part| (b'a' + (part % 26) as u8) as char),
        );
        let body = format!(r#"{{"votes":{{"by_Ann{name}":{{"score":1}}}},"poll":2}}"#);
        let exchange = build_exchange("PUT /files/a", &[], body.as_bytes());
        masker.mask_exchange(Direction::Inbound, &exchange).unwrap();
    }
    let fields = masker.get_unclassified_fields();
    let selectors: Vec<_> = fields.iter().map(|field| &*field.selector).collect();
    assert_eq!(selectors, ["path.name", "request.poll", "request.votes.*.score"]);
}

#[test]
fn presets_apply_only_to_their_providers_routes() {
    let mut masker = create_masker(
        "presets = ['stripe', 'twilio']\npreset_hosts = { stripe = ['shop.test'], twilio = ['shop.test'] }\n\
        [outbound.'POST shop.test/v1/charges']\nkeep = ['request.tier']",
    );
    for (request_line, template) in [
        (
            "POST /v1/charges",
            "amount=1250&tier=2&metadata[amount]=«12»&card[number]=«4242424242424242»",
        ),
        ("POST /v1/payment_intents/pi_1/confirm", "currency=gbp&tier=«2»"),
        (
            "POST /2010-04-01/Accounts/AC1/Messages.json",
            "To=%2B«447700900123»&MessagingServiceSid=MG1",
        ),
        ("POST /", "amount=«1250»"),
    ] {
        let (body, expected) = expand_template(template);
        let exchange = build_exchange(
            request_line,
            &[("content-type", "application/x-www-form-urlencoded")],
            body.as_bytes(),
        );
        let masked = masker.mask_exchange(Direction::Outbound, &exchange).unwrap().request;
        assert_eq!((&masked.target, &masked.body), (&exchange.request.target, &expected.into()));
    }
}

#[test]
fn a_masked_jwt_differs_from_the_same_jwt_with_another_signature() {
    let mask_signature = |signature: &str| {
        let token = format!("eyJhbGciOiJIUzI1NiJ9.eyJleHAiOjF9.{signature}");
        let masked = mask_request(POLICY, "GET /files/", &[("x-token", &token)], b"").unwrap();
        let value = str::from_utf8(masked.headers.get("x-token").unwrap()).unwrap();
        value.rsplit('.').next().unwrap().to_owned()
    };
    let signatures = ["x", "x", "y"].map(|symbol| mask_signature(&symbol.repeat(43)));
    assert_eq!(signatures[0], signatures[1]);
    assert_ne!(signatures[0], signatures[2]);
    let (prefix, suffix) = (&signatures[0][..16], &signatures[0][24..]);
    assert_eq!([prefix, suffix].concat(), "A".repeat(35));
}

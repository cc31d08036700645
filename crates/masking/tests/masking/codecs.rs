//! Event streams, GraphQL, binary codecs and images.

use shadowtee_capture::{
    CaptureId, DropReason, MonotonicTime, PayloadDecoder, RawCapture, RawOrigin, SessionHash,
    Timestamp,
};
use shadowtee_codec::Format;

use crate::{
    assert_body, build_exchange, create_masker, expand_template, mask_body, mask_request, tokenize,
};

const JSON: &str = "application/json";
const PNG: &[u8] = b"\x89PNG\r\n\x1a\n\0\0\0\x0dIHDR\0\0\0\x40\0\0\0\x30\x08\x02\0\0\0";

fn build_policy(rules: &str) -> String {
    format!("[inbound.'* /']\n{rules}")
}

fn mask_bytes(rules: &str, content_type: &str, body: &[u8]) -> Result<Vec<u8>, DropReason> {
    let request =
        mask_request(&build_policy(rules), "POST /", &[("content-type", content_type)], body);
    request.map(|request| request.body.into()).map_err(|error| error.reason)
}

fn hash_text(text: &str) -> String {
    hex::encode(ring::digest::digest(&ring::digest::SHA256, text.as_bytes()))
}

fn format_extensions(document: &str) -> String {
    format!(r#"{{"persistedQuery":{{"version":1,"sha256Hash":"{}"}}}}"#, hash_text(document))
}

#[test]
fn an_event_stream_keeps_its_framing_and_masks_its_data_by_field() {
    assert_body(
        &build_policy("keep = ['body.count']"),
        "text/event-stream",
        ": «hello» «Morag»\r\nevent: message_delta\rid: «4711»\nretry: 3000\n\
         data: {\"count\": 4,\ndata:\"text\": \"«Morag»\"}\n\n\
         event: «Morag» «Lee»\n«Ivo»: «Tarnwick»\nretry: «4155552671»\ndata: «Dear»\ndata\n\n\
         data: [DONE]\n\n",
    );
    let policy = build_policy("redact = ['body']");
    let masked = mask_body(&policy, "text/event-stream", "data: Dear\ndata: Morag\n\n");
    assert_eq!(masked, "data: Redacted-0000\n\n");
}

#[test]
fn a_graphql_document_keeps_its_syntax_and_masks_its_literals() {
    let policy = build_policy("keep = ['request.query.orders.take', 'request.variables.id']");
    assert_body(
        &policy,
        JSON,
        r#"{"operationName": "Orders", "variables": {"id": 7, "name": "«Morag»"},
        "query": "query Orders($id: ID!, $name: String = \"«Ivo»\") { #« for Lee»\n mine: orders(take: 5, filter: {state: «PAID», floor: [«12»], open: true}) { ...Parts } }"}"#,
    );
    assert_body("", "application/graphql", r#"{ order(recipient: "«Ivo Tarnwick»") { total } }"#);
    assert_body("", JSON, r#"[{"query": "{ a(b: «12») }"}, {"query": "«red shoes»"}]"#);
    let masked = mask_body("", "application/graphql", r#"{ a(password: X, b: """ Lee""") }"#);
    assert_eq!(masked, format!(r#"{{ a(password: Redacted_0000, b: " {}") }}"#, tokenize("Lee")));
}

#[test]
fn a_kept_graphql_document_keeps_only_the_literals_of_safe_arguments() {
    let policy = build_policy("keep = ['request.query']");
    for template in [
        r#"{ order(recipient: \"«Ivo Tarnwick»\", id: \"5\", lat: «55.95», gender: «FEMALE») { total } }"#,
        "{ products(options: { take: 5, sort: { createdAt: DESC } }) { id } }",
        r#"{ a(address: { id: «12» }, status: \"«Ivo Tarnwick»\") }"#,
        r#"{ a(name: { first: \"«Morwenna»\" }, giftFor: \"«Jowan»\", userId: \"«jowan»\") }"#,
        r#"{ a(start: \"«55.971234,-2.812345»\", position: [«55.971234»], rate: 0.07125) }"#,
        r#"{ a(start: \"2026-01-31T12:00:00Z\", first: 20, amount: \"12.50\", userId: \"7\") }"#,
        "mutation Login($password: String!) { login(password: $password) { id } }",
        r#"«{ order(recipient: »\"«Ivo Tarnwick) }»"#,
    ] {
        assert_body(&policy, JSON, &format!(r#"{{"query": "{template}"}}"#));
    }
}

#[test]
fn a_persisted_query_keeps_its_hash_or_gets_that_of_the_masked_document() {
    let (document, masked_document) = expand_template("query A { a(b: «4711») }");
    let [body, expected] = [&document, &masked_document].map(|document| {
        format!(r#"{{"extensions":{},"query":"{document}"}}"#, format_extensions(document))
    });
    assert_eq!(mask_body("", JSON, &body), expected);
    let extensions = format_extensions(&document);
    assert_body("", JSON, &format!(r#"{{"operationName":"A","extensions":{extensions}}}"#));
    assert_body("", JSON, r#"{"operationName":"«Morag»","query":"«shoes»"}"#);

    let [target, expected] =
        [(&document, "Lee".into()), (&masked_document, tokenize("Lee"))].map(|(document, name)| {
            let mut query = form_urlencoded::Serializer::new(String::new());
            query.append_pair("query", document).append_pair("operationName", "A");
            query.append_pair("extensions", &format_extensions(document));
            format!("/?{}&name={name}", query.finish())
        });
    let masked = mask_request(&build_policy(""), &format!("GET {target}"), &[], b"");
    assert_eq!(masked.unwrap().target, expected);
}

#[test]
fn the_operation_is_part_of_the_route_if_the_policy_says_so() {
    let persisted = format!(r#"{{"operationName":"A","extensions":{}}}"#, format_extensions(""));
    for (is_enabled, body, expected) in [
        (true, r#"{"query":"query A { a } mutation B { b }","operationName":"B"}"#, "/#B"),
        (true, r#"{"query":"{ mine: cart { id } }"}"#, "/#cart"),
        (true, r#"[{"query":"{ a }"},{"query":"{ b }"}]"#, "/#batch"),
        (true, &persisted, "/#A"),
        (true, r#"{"query":"query call4155552671 { a }"}"#, "/"),
        (true, r#"{"query":"shoes"}"#, "/"),
        (false, r#"{"query":"query A { a }"}"#, "/"),
    ] {
        let session = SessionHash(1);
        let capture = RawCapture {
            id: CaptureId::default(),
            origin: RawOrigin::Inbound { session, call_slot: session.slot() },
            started_at: MonotonicTime(0),
            responded_at: MonotonicTime(0),
            exchange: build_exchange("POST /", &[("content-type", JSON)], body.as_bytes()),
            body_interval: None,
            body_pause: None,
            turns: Vec::new(),
            is_oversized: false,
        };
        let policy = format!("graphql_operation_routes = {is_enabled}\n{}", build_policy(""));
        let masked = create_masker(&policy).mask_capture(&capture, Timestamp(0)).unwrap();
        let decoded = PayloadDecoder::new().unwrap().decode(masked.record()).unwrap();
        assert_eq!(decoded.route, expected, "{body}");
    }
}

#[test]
fn a_binary_body_gets_the_tokens_that_json_gets() {
    let rules = "keep = ['body.total', 'body.f1']";
    for (content_type, body, template) in [
        (
            "application/msgpack",
            &b"\x84\xa5total\x07\xa4name\xa5Morag\xa9Morag Lee\xcd\x12\x67\xa3raw\xc4\x03Lee"[..],
            r#"{"total":7,"name":"«Morag»","«Morag Lee»":«4711»,"raw":"«Lee»"}"#,
        ),
        (
            "application/x-protobuf",
            b"\x08\x07\x12\x0a\x0a\x05Morag\x10\xe7\x24\x1a\x03Lee",
            r#"{"f1":7,"f2":{"f1":"«Morag»","f2":«4711»},"f3":"«Lee»"}"#,
        ),
    ] {
        let codec = Format::from_content_type(content_type).get_codec().unwrap();
        let masked = mask_bytes(rules, content_type, body).unwrap();
        assert_eq!(codec.decode(&masked).unwrap(), expand_template(template).1);
        let truncated = &body[..body.len() - 1];
        assert_eq!(mask_bytes(rules, content_type, truncated), Err(DropReason::Undecodable));
    }
}

#[test]
fn an_image_becomes_a_stand_in_whatever_the_action() {
    let [first, second] = [b"Morag", b"Ivo T"].map(|content| [PNG, content].concat());
    for (rules, are_distinct) in
        [("", true), ("keep = ['body']", true), ("redact = ['body']", false)]
    {
        let masked = mask_bytes(rules, "image/png", &first).unwrap();
        assert_eq!(masked[..24], PNG[..24]);
        assert!(memchr::memmem::find(&masked, b"Morag").is_none());
        assert_eq!(mask_bytes(rules, "application/octet-stream", &first).unwrap(), masked);
        assert_eq!(mask_bytes(rules, "image/png", &second).unwrap() != masked, are_distinct);
    }
    assert_eq!(mask_bytes("redact_as.body = 'none'", "image/png", &first).unwrap(), b"none");
}

#[test]
fn many_small_images_with_large_dimensions_are_refused() {
    let image = [&PNG[..16], b"\0\0\x20\0\0\0\x20\0", &PNG[24..]].concat();
    let part = [b"--B\r\ncontent-type: image/png\r\n\r\n", &image[..], b"\r\n"].concat();
    let body = [&part.repeat(1000)[..], b"--B--"].concat();
    assert_eq!(mask_bytes("", "multipart/mixed; boundary=B", &body), Err(DropReason::MaskingLimit));
}

//! gRPC calls, and the descriptor sets of a policy.

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use protox::prost_reflect::DynamicMessage;
use protox::prost_reflect::prost::Message;
use shadowtee_capture::{DropReason, Response};
use tempfile::TempDir;

use super::*;

const PROTO: &str = r#"
    syntax = "proto3";
    package shop;
    import "google/protobuf/any.proto";
    service Shop { rpc Get(Order) returns (Order); }
    message Order {
        string zq_xjv7_kwp = 1;
        map<string, string> labels = 2;
        google.protobuf.Any attachment = 3;
    }"#;
const ORDER: &str = r#"zq_xjv7_kwp: "Morag" labels { key: "barnaby" value: "Ottoline" }
    attachment { type_url: "Peregrine" value: "\x0a\x08Marigold" }"#;
const UNKNOWN_FIELD: &[u8] = b"\x4a\x0aWinterburn";
const GRPC_HEADER: (&str, &str) = ("content-type", "application/grpc");

struct Shop {
    directory: TempDir,
    /// One frame with `ORDER` and `UNKNOWN_FIELD`.
    body: Vec<u8>,
}

impl Shop {
    fn create(proto: &str) -> Self {
        let directory = TempDir::new().unwrap();
        std::fs::write(directory.path().join("shop.proto"), proto).unwrap();
        let mut compiler = protox::Compiler::new([directory.path()]).unwrap();
        compiler.include_imports(true).include_source_info(true).open_file("shop.proto").unwrap();
        let set = compiler.encode_file_descriptor_set();
        std::fs::write(directory.path().join("shop.binpb"), set).unwrap();
        let descriptor = compiler.descriptor_pool().get_message_by_name("shop.Order").unwrap();
        let message = DynamicMessage::parse_text_format(descriptor, ORDER).unwrap().encode_to_vec();
        let length = (message.len() + UNKNOWN_FIELD.len()) as u32;
        Self {
            directory,
            body: [&[0], &length.to_be_bytes()[..], &message, UNKNOWN_FIELD].concat(),
        }
    }

    fn load_policy(&self, rules: &str) -> Result<Policy, String> {
        let path = self.directory.path().join("policy.toml");
        std::fs::write(&path, format!("descriptor_sets = ['shop.binpb']\n{rules}")).unwrap();
        Policy::load(&path).map_err(|error| format!("{error:?}"))
    }

    fn create_masker(&self, rules: &str) -> Masker {
        Masker::new(&Key::from_bytes([7; 32]), &self.load_policy(rules).unwrap())
    }

    /// Asserts that exactly the parts of the request that are written `«value»` are tokenized.
    #[track_caller]
    fn assert_request(&self, rules: &str, template: &str) {
        let exchange = build_exchange("POST /shop.Shop/Get", &[GRPC_HEADER], &self.body);
        let masked =
            self.create_masker(rules).mask_exchange(Direction::Inbound, &exchange).unwrap();
        assert_eq!(masked.request.target, "/shop.Shop/Get");
        assert_eq!(masked.request.body, expand_template(template).1);
    }
}

#[test]
fn wildcards_keep_no_map_key_unknown_field_or_content_of_an_unknown_any() {
    let shop = Shop::create(PROTO);
    shop.assert_request(
        "shared.known_keys = []",
        r#"{"zq_xjv7_kwp":"«Morag»","labels":{"«barnaby»":"«Ottoline»"},"attachment":{"type_url":"«Peregrine»","f2":{"f1":"«Marigold»"}},"f9":"«Winterburn»"}"#,
    );
    shop.assert_request(
        "shared.keep = ['body.**.*']",
        r#"{"zq_xjv7_kwp":"Morag","labels":{"«barnaby»":"Ottoline"},"attachment":{"type_url":"Peregrine","f2":{"f1":"«Marigold»"}},"f9":"«Winterburn»"}"#,
    );
    for key_selector in ["@key", "barnaby.text"] {
        shop.assert_request(
            &format!("shared.keep = ['body.labels.{key_selector}', 'body.f9', 'body.attachment.f2.f1']"),
            r#"{"zq_xjv7_kwp":"«Morag»","labels":{"barnaby":"«Ottoline»"},"attachment":{"type_url":"«Peregrine»","f2":{"f1":"Marigold"}},"f9":"Winterburn"}"#,
        );
    }
}

#[test]
fn the_keys_of_a_map_in_json_are_tokenized() {
    let (body, expected) =
        expand_template(r#"{"labels":{"«barnaby»":"«a»"},"note":{"«ann»":true}}"#);
    let exchange = build_exchange(
        "POST /shop.Shop/Get",
        &[("content-type", "application/json")],
        body.as_bytes(),
    );
    let masked = Shop::create(PROTO).create_masker("").mask_exchange(Direction::Inbound, &exchange);
    assert_eq!(masked.unwrap().request.body, expected);
}

#[test]
fn a_binary_message_in_a_query_is_masked_like_a_body() {
    let (shop, headers) = (Shop::create(PROTO), [("content-type", "application/proto")]);
    let mut masker = shop.create_masker(
        "shared.keep = ['query.encoding', 'query.base64', 'query.message.zq_xjv7_kwp', 'body.zq_xjv7_kwp']",
    );
    let format_target = |message: &[u8]| {
        format!(
            "/shop.Shop/Get?encoding=proto&base64=1&message={}",
            URL_SAFE_NO_PAD.encode(message)
        )
    };
    let mut mask_request = |start_line: &str, headers: &[(&str, &str)], body: &[u8]| {
        let exchange = build_exchange(start_line, headers, body);
        masker.mask_exchange(Direction::Inbound, &exchange).map(|masked| masked.request)
    };
    let message = &shop.body[5..];
    let masked_post = mask_request("POST /shop.Shop/Get", &headers, message).unwrap();
    let call = shop.load_policy("").unwrap().detect_call(&masked_post).unwrap();
    let expected = call.encode_request(&masked_post).unwrap().body;
    let masked_get = mask_request(&format!("GET {}", format_target(message)), &[], b"").unwrap();
    assert_eq!(masked_get.target, format_target(&expected));
    let error =
        mask_request(&format!("GET {}", format_target(&message[..3])), &[], b"").unwrap_err();
    assert_eq!(error.reason, DropReason::Undecodable);
}

#[test]
fn a_status_keeps_its_code_and_only_a_named_rule_keeps_its_message() {
    let mut exchange =
        build_exchange("POST /a.B/C", &[GRPC_HEADER, ("grpc-timeout", "4999m")], b"");
    let fields = [GRPC_HEADER, ("grpc-status", "16"), ("grpc-message", "no%20Morag")];
    let headers = Headers::from_iter(fields);
    exchange.outcome = Outcome::Response(Response { status: 200, headers, ..Response::default() });
    for (selector, message) in [("header.*", "«no Morag»"), ("header.grpc-message", "no Morag")] {
        let mut masker = create_masker(&format!("shared.keep = ['{selector}']"));
        let masked = masker.mask_exchange(Direction::Inbound, &exchange).unwrap();
        let response = masked.outcome.response().unwrap();
        let expected = [("grpc-status", "16"), ("grpc-message", &expand_template(message).1)];
        assert_eq!((response.status, &response.trailers), (401, &Headers::from_iter(expected)));
    }
    let masked = create_masker("").mask_exchange(Direction::Inbound, &exchange).unwrap();
    assert_eq!(masked.request.headers.get("grpc-timeout"), Some(&b"4999m"[..]));
}

#[test]
fn a_bad_frame_is_undecodable_unless_the_body_is_redacted() {
    let mask_frame =
        |policy| mask_request(policy, "POST /a.B/C", &[GRPC_HEADER], b"\0\0\0\0\x09Morag");
    assert_eq!(mask_frame("").unwrap_err().reason, DropReason::Undecodable);
    assert_eq!(mask_frame("shared.redact = ['request']").unwrap().body, "Redacted-0000");
}

#[test]
fn a_stored_policy_has_its_descriptors_and_the_fingerprint_ignores_their_comments() {
    let rules = "presets = ['http', 'stripe']";
    let masker = Shop::create(PROTO).create_masker(rules);
    let stored = Policy::parse_stored(masker.policy().text()).unwrap();
    assert_eq!(Masker::new(&Key::from_bytes([7; 32]), &stored).fingerprint(), masker.fingerprint());
    assert!(Policy::get_readable_text(stored.text()).ends_with(rules));
    let get_fingerprint = |proto: String| Shop::create(&proto).create_masker(rules).fingerprint();
    assert_eq!(get_fingerprint(format!("// A comment\n{PROTO}")), masker.fingerprint());
    assert_ne!(
        get_fingerprint(PROTO.replace("= 3;", "= 3; bool is_new = 4;")),
        masker.fingerprint()
    );
}

#[test]
fn a_file_that_is_no_descriptor_set_is_an_error_of_the_policy() {
    let shop = Shop::create(PROTO);
    std::fs::write(shop.directory.path().join("shop.binpb"), PROTO).unwrap();
    let error = shop.load_policy("").unwrap_err();
    assert!(error.contains("descriptor_sets") && error.contains("--include_imports"), "{error}");
}

#[test]
fn the_map_keys_of_a_message_in_a_query_string_are_tokenized() {
    let (message, expected) = expand_template(r#"{"labels":{"«barnaby»":"«Ottoline»"}}"#);
    let query =
        form_urlencoded::Serializer::new(String::new()).append_pair("message", &message).finish();
    let exchange = build_exchange(&format!("GET /shop.Shop/Get?{query}"), &[], b"");
    let masked = Shop::create(PROTO).create_masker("").mask_exchange(Direction::Inbound, &exchange);
    let target = masked.unwrap().request.target;
    let mut pairs = form_urlencoded::parse(target.split_once('?').unwrap().1.as_bytes());
    assert_eq!(pairs.next().unwrap().1, expected);
}

#[test]
fn a_cleared_boolean_is_stored_alike_whether_it_was_true_or_absent() {
    let fields = "bool has_lupus = 4; bool is_paid = 5; bool vegan = 6; bool is_boxed = 7; map<";
    let mut masker = Shop::create(&PROTO.replace("map<", fields)).create_masker("");
    for bits in 0..16_u8 {
        let numbers = (4..8_u8).filter(|number| bits >> (number - 4) & 1 == 1);
        let message = Vec::from_iter(numbers.flat_map(|number| [number << 3, 1]));
        let body = [&[0, 0, 0, 0, message.len() as u8], &message[..]].concat();
        let exchange = build_exchange("POST /shop.Shop/Get", &[GRPC_HEADER], &body);
        let masked = masker.mask_exchange(Direction::Inbound, &exchange).unwrap();
        assert_eq!(masked.request.body, if bits & 2 == 0 { "{}" } else { r#"{"is_paid":true}"# });
        let names = masker.list_cleared_fields(Direction::Inbound, &masked);
        let keys = Vec::from_iter(names.iter().filter_map(|name| name.rsplit('.').next()));
        assert_eq!(keys, ["has_lupus", "is_boxed", "vegan"]);
    }
}

#[test]
fn the_token_of_a_float_equals_its_echo() {
    let shop = Shop::create(&PROTO.replace("attachment = 3;", "attachment = 3; float weight = 4;"));
    let mut masker = shop.create_masker("");
    for index in 1..100_u8 {
        let weight = f32::from(index) * 1000.0 / 7.3;
        let body = [&[0, 0, 0, 0, 5, 0x25], &weight.to_le_bytes()[..]].concat();
        let exchange = build_exchange("POST /shop.Shop/Get", &[GRPC_HEADER], &body);
        let masked = masker.mask_exchange(Direction::Inbound, &exchange).unwrap().request.body;
        let message: serde_json::Value = serde_json::from_slice(&masked).unwrap();
        let echo = message["weight"].as_f64().unwrap() as f32;
        assert_eq!(masked, format!(r#"{{"weight":{echo:?}}}"#));
        assert_ne!(echo, weight);
    }
}

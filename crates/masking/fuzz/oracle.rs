//! The checks that the fuzz target and the seeded mutation test apply to each input.

use shadowtee_capture::{Exchange, Failure, Headers, Outcome, Request};
use shadowtee_masking::{ColumnType, Direction, Key, Masker, Policy, substitute_lone_surrogates};

const POLICY: &str = r#"
    shared = { keep = ["body.**.id", "header.x"], redact = ["body.r"], tokenize_keys = ["body.m"] }
    inbound."* /a/x{id}.y/{*rest}".keep = ["path.id", "query.id"]
"#;
const CONTENT_TYPES: &[&str] = &[
    "application/json",
    "application/x-ndjson",
    "application/x-www-form-urlencoded",
    "multipart/form-data; boundary=B",
    "text/xml",
    "text/plain",
    "text/event-stream",
    "application/graphql",
    "application/msgpack",
    "application/x-protobuf",
    "image/png",
    "application/x-www-form-urlencoded; charset=shift_jis",
];
const HEADER_NAMES: &[&str] = &[
    "x",
    "authorization",
    "baggage",
    "content-disposition",
    "content-type",
    "cookie",
    "location",
    "set-cookie",
];

/// One valid input for each decoder and detector.
pub const SEEDS: &[&str] = &[
    r#"{"id":[1.5e3,"+44 (0)7700 900123"],"m":{"é":true},"r":-1,"s":"{\"a\":\"\u00e9%41\"}"}"#,
    "{\"m\" :\t{\"a\\\"\":null, \"a\":[ ],\"id\":{}},\r\n\"id\":0, \"id\":-0.5E+2,\"ids\":[10,false,NaN], \"id\": \"12345678\"} ",
    r#"{"\ud83d":"a\udc8a\ud83d\udc8a\\ud83d 🏥","id":"\ud83d"}"#,
    r#"[{"query":"query A($a: Int = 1) { # c\n b: c(id: \"é\", r: [X, 1.5]) { ...F } }","operationName":"A"}]"#,
    "query={a(b:%22c%22)}&extensions={\"persistedQuery\":{}}",
    "event: a\r\nid: 1\ndata: {\"id\":\ndata: \"Ann\"}\n\n: c\nretry: 5\n",
    "\x08\x07\x12\x07\x0a\x05Morag\x1d\0\0\x20\x41",
    "a%5B0%5D[id]=7+%C3%A9&m[k]=%FC&r=1&flag",
    "--B\r\nContent-Disposition: form-data; name=\"a\"; filename=\"é.txt\"\r\n\r\nAnn\r\n--B--\r\n",
    "<?xml version='1.0' encoding='latin1'?><m x:a='&amp;'><id>1<![CDATA[<]]>&#65;</id><!--c--><e/></m>",
    "https://u:p@h/a/x1.y/z?id=1#f; Path=/; n=\"a\\\"b\"; filename*=UTF-8''a",
    "Basic YTpi eyJhbGciOiJIUzI1NiJ9.eyJzdWIiOiJBbm4ifQ.c2ln sk_live_0123456789abcdef",
    "2024-02-29T23:59:59.5+05:30 12:30 192.0.2.0/24 4111 1111 1111 1111 (415) 555-2671 0044 20 7946 0958",
    "GB82 WEST 1234 5698 7654 32 a.b@c.test 3f2b8c1e-9a4d-4e6f-8b2a-1c3d5e7f9a0b İßσ٣ 99999999999999999999",
];

pub fn create_masker() -> Masker {
    Masker::new(&Key::from_bytes([7; 32]), &Policy::parse(POLICY).unwrap())
}

fn mask_request(masker: &mut Masker, request: Request) -> Option<Request> {
    let exchange = Exchange { request, outcome: Outcome::Failure(Failure::Reset) };
    Some(masker.mask_exchange(Direction::Inbound, &exchange).ok()?.request)
}

/// Passes `input` to every decoder. Nothing may panic, and each output must be well formed.
pub fn check_input(masker: &mut Masker, input: &[u8]) {
    for content_type in CONTENT_TYPES {
        let headers = Headers::from_iter([("content-type", content_type)]);
        let request = Request { headers, body: input.to_vec().into(), ..Request::default() };
        let masked = mask_request(masker, request);
        if content_type.ends_with("/json") && input.first().is_some_and(u8::is_ascii) {
            let is_valid = str::from_utf8(input).is_ok_and(|text| {
                jiter::JsonValue::parse(substitute_lone_surrogates(text).as_bytes(), true).is_ok()
            });
            let is_within_limits = input.len() < 200;
            assert!(!is_within_limits || masked.is_some() == is_valid, "jiter disagrees");
        }
        let Some(masked) = masked else { continue };
        if content_type.ends_with("/json")
            && serde_json::from_slice::<serde::de::IgnoredAny>(input).is_ok()
        {
            serde_json::from_slice::<serde::de::IgnoredAny>(&masked.body).unwrap();
        }
        assert!(mask_request(masker, masked).is_some(), "masked {content_type} is undecodable");
    }

    let text = String::from_utf8_lossy(input);
    let headers = HEADER_NAMES.iter().map(|name| (name, input)).collect();
    let request = Request {
        target: format!("/a/x{text}"),
        authority: text.to_string(),
        headers,
        ..Request::default()
    };
    if let Some(masked) = mask_request(masker, request) {
        let has_line_break = |bytes: &[u8]| bytes.iter().any(|byte| b"\r\n".contains(byte));
        let mut values =
            masked.headers.iter().map(|(_, value)| value).chain([masked.target.as_bytes()]);
        assert!(has_line_break(input) || !values.any(has_line_break), "masking added a line break");
    }
    masker.scrub_text(&text);
    for column_type in
        [ColumnType::Numeric, ColumnType::DateTime, ColumnType::Inet, ColumnType::Xml]
    {
        _ = masker
            .create_column_masker("public", "t", "c", column_type)
            .mask_value(&text, &mut String::new());
    }
}

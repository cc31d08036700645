//! Small inputs that would take much memory or time.

use std::time::Duration;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use shadowtee_capture::{CaptureId, DropReason, MonotonicTime, RawCapture, RawOrigin, Timestamp};
use shadowtee_masking::CaptureLimits;

use super::*;

const JSON: &str = "application/json";
const MULTIPART: &str = "multipart/form-data; boundary=B";

/// Returns the size of the masked body.
fn mask_bytes(
    policy: &str,
    content_type: &str,
    body: impl AsRef<[u8]>,
) -> Result<usize, DropReason> {
    let request = mask_request(policy, "POST /", &[("content-type", content_type)], body.as_ref());
    request.map(|request| request.body.len()).map_err(|error| error.reason)
}

/// Each level doubles the size of the masked text, and adds few bytes to the input.
fn nest_json(level_count: usize) -> String {
    (0..level_count).fold("x".into(), |text: String, _| {
        format!("[\"{}\"]", text.replace('\\', "\\u005c").replace('"', "\\u0022"))
    })
}

fn mask_with_limits(policy: &str, exchange: Exchange, limits: CaptureLimits) -> Result<(), String> {
    let (id, origin, time) = (CaptureId([1; 16]), RawOrigin::UncorrelatedCall, MonotonicTime(0));
    let capture = RawCapture {
        id,
        origin,
        started_at: time,
        responded_at: time,
        exchange,
        body_interval: None,
        body_pause: None,
        turns: Vec::new(),
        is_oversized: false,
    };
    let result =
        create_masker(policy).mask_capture_with_limits(&capture, Timestamp(0), None, limits);
    result.map(drop).map_err(|error| error.to_string())
}

#[test]
fn output_that_grows_with_each_level_is_refused() {
    assert!(mask_bytes("", JSON, nest_json(10)).is_ok());
    assert_eq!(mask_bytes("", JSON, nest_json(26)), Err(DropReason::MaskingLimit));
    let jwt = (0..14).fold(nest_json(20), |claims, _| {
        format!("[\"eyJhbGciOiJIUzI1NiJ9.{}.c2ln\"]", URL_SAFE_NO_PAD.encode(claims))
    });
    assert_eq!(mask_bytes("", JSON, jwt), Err(DropReason::MaskingLimit));
}

#[test]
fn output_that_a_rule_enlarges_is_refused() {
    let policy = format!("shared.redact_as = {{ body = '{}' }}", "x".repeat(1000));
    let body = format!("[{}0]", "\"a\",".repeat(40_000));
    assert_eq!(mask_bytes(&policy, JSON, body), Err(DropReason::MaskingLimit));
    assert_eq!(
        mask_bytes("shared.generalize = { 'body.x' = 0.01 }", JSON, r#"{"x":1e308}"#),
        Ok(11)
    );
}

#[test]
fn a_repeated_parameter_does_not_repeat_its_masked_value() {
    let padding = " ".repeat(10_000);
    let body = format!(r#"{{"query":"{{a}}{padding}"{}}}"#, r#","query":0"#.repeat(100));
    assert_eq!(mask_bytes("", JSON, body), Err(DropReason::Undecodable));
    let request_line = format!("GET /?query={{a}}{}{}", "+".repeat(10_000), "&query=".repeat(100));
    let error = mask_request("", &request_line, &[], b"").err().unwrap();
    assert_eq!(error.reason, DropReason::Undecodable);
    let names = format!("; name={}{}", "a".repeat(10_000), "; name=".repeat(100));
    let body = format!("--B\r\nContent-Disposition: form-data{names}\r\n\r\n\r\n--B--\r\n");
    assert_eq!(mask_bytes("", MULTIPART, &body), Ok(body.len()));
}

#[test]
fn a_decoder_refuses_more_items_than_it_may_hold() {
    let document = format!("{{{}}}", "a ".repeat(600_000));
    let batch = format!(r#"[{}{{"query":"{{a}}"}}]"#, r#"{"":0},"#.repeat(300_000));
    let booleans = [&[0xdd, 0, 0x60, 0, 0][..], &vec![0xc2; 0x60_0000]].concat();
    assert_eq!(mask_bytes("", "application/graphql", document), Err(DropReason::MaskingLimit));
    assert_eq!(mask_bytes("", JSON, batch), Err(DropReason::MaskingLimit));
    assert_eq!(mask_bytes("", "application/msgpack", booleans), Err(DropReason::MaskingLimit));
    let (name, items) = (format!("{}-bin", "x".repeat(4000)), ",".repeat(4000));
    let headers = [("content-type", "application/grpc"), (&name, &items)];
    let error = mask_request("", "POST /shop.Shop/Get", &headers, &[0; 5]).err().unwrap();
    assert_eq!(error.reason, DropReason::MaskingLimit);
}

#[test]
fn dotted_digits_take_linear_time() {
    // Quadratic time would be minutes, which is past the limit on CPU time.
    let text = "1.1..".repeat(200_000);
    assert_eq!(mask_bytes("", "text/plain", &text), Ok(text.len()));
    let [address, decimal] = ["192.0.2.17", "51.50735"].map(tokenize);
    assert_eq!(tokenize("192.0.2.17.. 51.50735..."), format!("{address}.. {decimal}..."));
    assert_eq!(tokenize("192.0.2.17..4"), tokenize("192-0-2-17--4").replace('-', "."));
}

#[test]
fn every_content_coding_counts_toward_one_limit() {
    // The inner stream is 4 MiB of skippable frames, and decodes to nothing.
    let frames = [&[0x50, 0x2a, 0x4d, 0x18, 0, 0, 0x40, 0][..], &vec![0; 0x40_0000]].concat();
    let content = zstd::encode_all(&*frames, 1).unwrap();
    let part = [b"--B\r\nContent-Encoding: zstd, zstd\r\n\r\n", &*content, b"\r\n"].concat();
    let build_body = |part_count| [&*part.repeat(part_count), b"--B--"].concat();
    assert!(mask_bytes("", MULTIPART, build_body(2)).is_ok());
    for policy in ["", "shared.redact = ['body']"] {
        assert_eq!(mask_bytes(policy, MULTIPART, build_body(40)), Err(DropReason::MaskingLimit));
    }
}

#[test]
fn every_text_format_stops_at_the_limit_on_cpu_time() {
    let limits = CaptureLimits { max_cpu_time: Duration::ZERO, ..CaptureLimits::FULL };
    let repeat = |[start, item, end]: [&str; 3]| [start, &item.repeat(500_000), end].concat();
    for (content_type, body) in [
        (JSON, repeat(["[", "1,", "1]"])),
        ("text/plain", repeat(["", "1.5 ", ""])),
        ("text/xml", repeat(["<a>", "<b/>", "</a>"])),
        ("application/x-www-form-urlencoded", repeat(["", "a=1&", ""])),
        ("application/graphql", repeat(["{a(b:[", "1 ", "])}"])),
    ] {
        let exchange = build_exchange("POST /", &[("content-type", content_type)], body.as_bytes());
        let error = mask_with_limits("", exchange, limits).unwrap_err();
        assert!(
            error.contains("masking_limit") && error.contains("CPU time"),
            "{content_type}: {error}"
        );
    }
}

#[test]
fn a_redact_rule_does_not_hide_an_exceeded_limit() {
    let limits = CaptureLimits { max_nested_bytes: 10, ..CaptureLimits::FULL };
    let body = b"--B\r\n\r\nmore than ten bytes\r\n--B--";
    let exchange = build_exchange("POST /", &[("content-type", MULTIPART)], body);
    let error = mask_with_limits("shared.redact = ['body']", exchange, limits).unwrap_err();
    assert!(error.contains("nested encodings exceed 10 bytes"), "{error}");
}

//! Frames, metadata and statuses in each protocol.

use base64::Engine;
use base64::engine::general_purpose::{STANDARD, STANDARD_NO_PAD};
use rand::SeedableRng;
use shadowtee_capture::Response;

use super::*;

const MESSAGE: &[u8] = b"\x0a\x01a";
const TYPE_URL: &[u8] = b"type.googleapis.com/test.v1.Record";

fn build_response(headers: &[(&str, &str)], body: &[u8], trailers: &[(&str, &str)]) -> Response {
    let [headers, trailers] = [headers, trailers].map(|fields| fields.iter().copied().collect());
    Response { status: 200, headers, body: body.to_vec().into(), trailers }
}

fn detect_call_of(path: &str, response: &Response) -> Call {
    let content_type = str::from_utf8(response.headers.get("content-type").unwrap()).unwrap();
    detect_call(&build_request(path, content_type, ""))
}

fn decode_response(path: &str, response: &Response) -> Result<Response, CodecError> {
    Ok(detect_call_of(path, response).decode_response(response, false)?.unwrap().into_response())
}

/// Returns, in each protocol, a stream of two messages that then fails with details and metadata.
fn build_failed_streams() -> [Response; 4] {
    let any = [b"\x0a\x22", TYPE_URL, b"\x12\x03", MESSAGE].concat();
    let details = STANDARD.encode([b"\x08\x05\x1a\x29", &any[..]].concat());
    let trailers = [
        ("grpc-status", "5"),
        ("grpc-message", "no%20caf%C3%A9"),
        ("grpc-status-details-bin", &details),
        ("key-bin", "AP8="),
    ];
    let lines = String::from_iter(trailers.map(|(name, value)| format!("{name}:{value}\r\n")));
    let messages = [build_frame(0, MESSAGE), build_frame(1, b"b\x01\x0a")].concat();
    let web_frames = [messages.clone(), build_frame(0x80, lines.as_bytes())];
    let text = web_frames.each_ref().map(|frames| STANDARD.encode(frames)).concat();
    let detail = STANDARD_NO_PAD.encode(MESSAGE);
    let end = serde_json::json!({
        "error": {
            "code": "not_found",
            "message": "no café",
            "details": [{"type": "test.v1.Record", "value": detail, "debug": {"name": "a"}}],
        },
        "metadata": {"Key-Bin": ["AP8"]},
    });
    let connect_body = [messages.clone(), build_frame(2, end.to_string().as_bytes())].concat();
    let list_headers = |content_type| {
        [
            ("content-type", content_type),
            ("grpc-encoding", "reverse"),
            ("connect-content-encoding", "reverse"),
        ]
    };
    [
        build_response(&list_headers("application/grpc"), &messages, &trailers),
        build_response(&list_headers("application/grpc-web+proto"), &web_frames.concat(), &[]),
        build_response(&list_headers("application/grpc-web-text"), text.as_bytes(), &[]),
        build_response(&list_headers("application/connect+proto"), &connect_body, &[]),
    ]
}

#[test]
fn every_protocol_has_one_decoded_form() {
    let expected_trailers = Headers::from_iter([
        ("grpc-status", "5"),
        ("grpc-message", "no café"),
        ("key-bin", "#00ff"),
        ("grpc-status-details-bin", r#"[{"test/v1/Record":{"name":"a"}}]"#),
    ]);
    for response in build_failed_streams() {
        let decoded = decode_response(STREAM_PATH, &response).unwrap();
        assert_eq!((decoded.status, &decoded.trailers), (404, &expected_trailers));
        assert_eq!(decoded.body, r#"[{"name":"a"},{"name":"b"}]"#);
        assert_eq!(decoded.headers.iter().count(), 1);
        let encoded = detect_call_of(STREAM_PATH, &response).encode_response(&decoded).unwrap();
        assert_eq!(encoded.status, 200);
        assert_eq!(decode_response(STREAM_PATH, &encoded).unwrap(), decoded);
        assert_eq!(
            decode_response(UNDECLARED_PATH, &response).unwrap().body,
            r#"[{"f1":"a"},{"f1":"b"}]"#
        );
    }
}

#[test]
fn frames_keep_an_http_status_other_than_200() {
    for valid in build_failed_streams() {
        let response = Response { status: 404, ..valid.clone() };
        let decoded = decode_response(STREAM_PATH, &response).unwrap();
        assert_ne!(decoded, decode_response(STREAM_PATH, &valid).unwrap());
        let encoded = detect_call_of(STREAM_PATH, &response).encode_response(&decoded).unwrap();
        assert_eq!((encoded.status, encoded.headers.iter().count()), (404, 1));
    }
}

#[test]
fn success_in_the_head_does_not_hide_a_failure_in_the_trailers() {
    let headers = [("content-type", "application/grpc-web"), ("grpc-status", "0")];
    let response = build_response(&headers, &build_frame(0x80, b"grpc-status: 13\r\n"), &[]);
    assert_eq!(decode_response(UNARY_PATH, &response).unwrap().status, 500);
}

#[test]
fn a_response_with_only_trailers_is_answered_as_one() {
    let fields = [("content-type", "application/grpc"), ("key", "a"), ("grpc-status", "14")];
    let response = build_response(&fields, b"", &[]);
    let decoded = decode_response(UNARY_PATH, &response).unwrap();
    assert_eq!(
        decoded,
        decode_response(UNARY_PATH, &build_response(&fields[..1], b"", &fields[1..])).unwrap()
    );
    assert_eq!(detect_call_of(UNARY_PATH, &response).encode_response(&decoded).unwrap(), response);
}

#[test]
fn an_error_after_the_headers_is_answered_as_one() {
    let response =
        build_response(&[("content-type", "application/grpc")], b"", &[("grpc-status", "14")]);
    assert!(shadowtee_grpc::has_error_after_headers(&response));
    let mut decoded = decode_response(UNARY_PATH, &response).unwrap();
    decoded.set_separate_status();
    let encoded = detect_call_of(UNARY_PATH, &response).encode_response(&decoded).unwrap();
    assert_eq!(encoded.trailers, response.trailers);
}

#[test]
fn only_the_errors_of_connect_become_the_status_of_a_unary_call() {
    let call = detect_call(&build_request(UNARY_PATH, "application/proto", ""));
    let build_error = |body: &str| Response {
        status: 400,
        ..build_response(&[("content-type", "application/json")], body.as_bytes(), &[])
    };
    let error = build_error(r#"{"code":"out_of_range","message":"a"}"#);
    let decoded = call.decode_response(&error, false).unwrap().unwrap().into_response();
    assert_eq!(shadowtee_grpc::get_status_name(&decoded), Some("out_of_range"));
    assert_eq!(call.encode_response(&decoded).unwrap(), error);
    assert!(call.decode_response(&build_error(r#"{"code":"expired"}"#), false).unwrap().is_none());
    let twirp_error = build_error(r#"{"code":"malformed","msg":"a"}"#);
    assert!(call.decode_response(&twirp_error, false).unwrap().is_none());
    assert_eq!(call.encode_response(&twirp_error).unwrap(), twirp_error);
}

#[test]
fn the_maps_of_a_json_message_are_found() {
    let json = r#"{"byName": «{"a": {"by_id": «{}}}, "child": {"new": [«{"b": «{}}]}, "extra": «{"c": «{}},
        "attachment": {"attachment": «{"@type": "d"}, "@type": "type.googleapis.com/test.v1.Record"}}"#;
    let frame = build_frame(0, json.replace('«', "").as_bytes());
    let request = build_request(STREAM_PATH, "application/connect+json", frame.repeat(2));
    let mut body = detect_call(&request).decode_request(&request, false).unwrap().unwrap().body;
    body.map_offsets.iter().rev().for_each(|&offset| body.json.insert(offset, '«'));
    assert_eq!(body.json, format!("[{json},{json}]"));
}

#[test]
fn a_truncated_stream_keeps_its_complete_messages() {
    let body = build_frame(0, MESSAGE).repeat(2);
    let response =
        build_response(&[("content-type", "application/grpc")], &body[..body.len() - 1], &[]);
    let decoded = detect_call_of(STREAM_PATH, &response).decode_response(&response, true);
    assert_eq!(decoded.unwrap().unwrap().body.json, r#"[{"name":"a"}]"#);
}

#[test]
fn bad_and_oversized_streams_are_refused() {
    let frame = build_frame(0, MESSAGE);
    let decode_body = |path, content_type, body: &[u8]| {
        let headers = [("content-type", content_type), ("grpc-encoding", "repeat")];
        decode_response(path, &build_response(&headers, body, &[])).unwrap_err()
    };
    for (path, content_type, body) in [
        (STREAM_PATH, "application/grpc", b"\0\xff\xff\xff\xff".to_vec()),
        (STREAM_PATH, "application/grpc", build_frame(0x80, b"")),
        (STREAM_PATH, "application/grpc+thrift", frame.clone()),
        (STREAM_PATH, "application/grpc+json", build_frame(0, b"1,2")),
        (STREAM_PATH, "application/grpc-web", [build_frame(0x80, b""), frame.clone()].concat()),
        (STREAM_PATH, "application/grpc-web", build_frame(0x80, b"Ann Lee: a")),
        (STREAM_PATH, "application/grpc-web-text", b"AA?A".to_vec()),
        (STREAM_PATH, "application/connect+proto", build_frame(1, MESSAGE)),
        (UNARY_PATH, "application/grpc", frame.repeat(2)),
    ] {
        let error = decode_body(path, content_type, &body);
        assert!(matches!(error, CodecError::Invalid(_)), "{content_type} {body:?}");
    }
    for body in [build_frame(0, b"0").repeat(70_000), build_frame(1, b"a").repeat(40)] {
        let error = decode_body(STREAM_PATH, "application/grpc+json", &body);
        assert!(matches!(error, CodecError::OverLimit(_)));
    }
}

#[test]
fn a_mutated_response_is_refused_or_survives_a_round_trip() {
    let (mut random, mut decoded_count) = (StdRng::seed_from_u64(1), 0);
    let json_frame =
        build_frame(0, br#"{"byName":{"a":{"extra":{"b":[1]}}},"attachment":{"@type":""}}"#);
    let json_stream =
        build_response(&[("content-type", "application/grpc+json")], &json_frame, &[]);
    let responses = [&build_failed_streams()[..], &[json_stream]].concat();
    for _ in 0..60_000 {
        let response = responses.choose(&mut random).unwrap();
        let response =
            Response { body: mutate_bytes(&mut random, &response.body).into(), ..response.clone() };
        let path = [STREAM_PATH, UNDECLARED_PATH].choose(&mut random).unwrap();
        let Ok(decoded) = decode_response(path, &response) else { continue };
        serde_json::from_slice::<serde::de::IgnoredAny>(&decoded.body).unwrap();
        let encoded = detect_call_of(path, &response).encode_response(&decoded).unwrap();
        let again = decode_response(path, &encoded).unwrap();
        let remove_spaces =
            |body: &[u8]| String::from_utf8_lossy(body).replace(char::is_whitespace, "");
        assert_eq!(again.status, decoded.status, "{response:?}");
        assert_eq!(remove_spaces(&again.body), remove_spaces(&decoded.body), "{response:?}");
        decoded_count += 1;
    }
    assert!(decoded_count > 4000, "{decoded_count}");
}

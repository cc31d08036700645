//! Protocol Buffers messages as JSON.

use rand::SeedableRng;

use super::*;

/// A record in the text format, and its JSON.
const RECORDS: &[(&str, &str)] = &[
    ("", "{}"),
    (
        r#"name: "A\"n" int32_value: -1 int64_value: -9223372036854775808 uint32_value: 4294967295
           uint64_value: 18446744073709551615 sint32_value: -2147483648 sint64_value: -3"#,
        r#"{"name":"A\"n","int32_value":-1,"int64_value":-9223372036854775808,"uint32_value":4294967295,"uint64_value":18446744073709551615,"sint32_value":-2147483648,"sint64_value":-3}"#,
    ),
    (
        "fixed32_value: 4294967295 fixed64_value: 5 sfixed32_value: -6 sfixed64_value: -7
         float_value: 0.1 double_value: -inf is_set: true color: BLUE count: 0",
        r#"{"fixed32_value":4294967295,"fixed64_value":5,"sfixed32_value":-6,"sfixed64_value":-7,"float_value":0.1,"double_value":"-inf","is_set":true,"color":"BLUE","count":0}"#,
    ),
    (
        r##"blob: "\x00\xff" child { blob: "text" color: 7 } children: [{ blob: "#1" }, {}]"##,
        r##"{"blob":"#00ff","child":{"blob":"text","color":7},"children":[{"blob":"#2331"},{}]}"##,
    ),
    (
        r#"packed: [-1, 300] unpacked: [1.5, 0] number: 0 f40: "x""#,
        r#"{"packed":[-1,300],"unpacked":[1.5,0.0],"number":0,"f40_":"x"}"#,
    ),
    (
        r#"by_name { key: "a" value { name: "b" } } by_id { key: -4 value: RED } by_flag {}
           nested { name: "c" }"#,
        r#"{"by_name":{"a":{"name":"b"}},"by_id":{"-4":"RED"},"by_flag":{"false":""},"nested":{"name":"c"}}"#,
    ),
    (
        r#"attachment { [type.googleapis.com/test.v1.Record] { name: "a" } }
           created_at { seconds: 1700000000 nanos: 500000000 }"#,
        r#"{"attachment":{"test/v1/Record":{"name":"a"}},"created_at":"2023-11-14T22:13:20.5Z"}"#,
    ),
    (
        r#"attachment { type_url: "type.googleapis.com/a.B" value: "\x0a\x01c" } created_at { nanos: -1 }"#,
        r#"{"attachment":{"type_url":"type.googleapis.com/a.B","f2":{"f1":"c"}},"created_at":{"nanos":-1}}"#,
    ),
];

fn decode_record(bytes: &[u8]) -> Result<String, CodecError> {
    let request = build_request(UNARY_PATH, "application/proto", bytes);
    Ok(detect_call(&request).decode_request(&request, false)?.unwrap().body.json)
}

fn encode_json(json: &str) -> Vec<u8> {
    let request = build_request(UNARY_PATH, "application/proto", json);
    detect_call(&request).encode_request(&request).unwrap().body.into()
}

fn parse_record(bytes: &[u8]) -> Option<DynamicMessage> {
    DynamicMessage::decode(DESCRIPTORS.1.clone(), bytes).ok()
}

#[test]
fn every_type_decodes_to_json_and_encodes_to_the_same_message() {
    for (text, json) in RECORDS {
        let bytes = encode_record(text);
        assert_eq!(decode_record(&bytes).unwrap(), *json);
        assert_eq!(parse_record(&encode_json(json)), parse_record(&bytes), "{text}");
    }
}

#[test]
fn unknown_fields_keep_their_wire_types() {
    let bytes =
        hex::decode("0801c00207cd020000c03fd1020900000000000000da02020801da020200ff").unwrap();
    let json =
        r##"{"f1":1,"f40":7,"f41_fixed32":1.5,"f42_fixed64":9,"f43":{"f1":1},"f43":"#00ff"}"##;
    assert_eq!(decode_record(&bytes).unwrap(), json);
    assert_eq!(encode_json(json), bytes);
}

#[test]
fn equal_messages_have_equal_json_whatever_their_encoding() {
    let parts = ["child { name: 'a' } nested { name: 'x' } number: 1", "name: 'old' packed: 1"];
    let last = "name: 'new' child { is_set: true } packed: 2 nested { count: 1 }";
    let first = parts[0].split_inclusive("} ").chain([parts[1], last]).flat_map(encode_record);
    // An explicit default, an empty packed field, and an element that is not packed.
    let bytes = Vec::from_iter(first.chain(*b"\x10\x00\xaa\x01\x00\xa0\x01\x06"));
    assert_eq!(
        decode_record(&bytes).unwrap(),
        r#"{"name":"new","child":{"name":"a","is_set":true},"packed":[1,2,3],"nested":{"count":1}}"#
    );
}

#[test]
fn a_masked_leaf_becomes_a_valid_value_of_its_field() {
    let json =
        r#"{"int32_value":51.5,"blob":"Redacted-0000","color":"KQV","created_at":"Redacted-0000"}"#;
    let decoded = decode_record(&encode_json(json)).unwrap().replace("RED", "BLUE");
    assert_eq!(
        decoded,
        r#"{"int32_value":51,"blob":"Redacted-0000","color":"BLUE","created_at":"1970-01-01T00:00:00Z"}"#
    );
}

#[test]
fn deep_nesting_expansion_and_false_lengths_are_refused() {
    let nested = (0..300).fold(Vec::new(), |content: Vec<u8>, _| {
        [&[0x92, 1, content.len() as u8 | 0x80, (content.len() >> 7) as u8], &content[..]].concat()
    });
    // 11 bytes of each `uint64_value` in a child become 40 of JSON.
    let expanding =
        encode_record("children { uint64_value: 18446744073709551615 }").repeat(1 << 20);
    for bytes in [nested, expanding, b"\x10\x01".repeat(2 << 20)] {
        assert!(matches!(decode_record(&bytes), Err(CodecError::OverLimit(_))));
    }
    for bytes in
        [&b"\x0a\xff\xff\xff\xff\x0f"[..], b"\x0a\x01\xff", b"\x0b\x0c", b"\xa2\x01\x01\x80"]
    {
        assert!(matches!(decode_record(bytes), Err(CodecError::Invalid(_))), "{bytes:?}");
    }
}

#[test]
fn a_mutated_message_is_refused_or_keeps_its_meaning() {
    let (mut random, mut compared_count) = (StdRng::seed_from_u64(1), 0);
    let records = Vec::from_iter(RECORDS[1..].iter().map(|(text, _)| encode_record(text)));
    for _ in 0..40_000 {
        let merged = [(); 2].map(|()| &records.choose(&mut random).unwrap()[..]).concat();
        let bytes = mutate_bytes(&mut random, &merged);
        let Ok(json) = decode_record(&bytes) else { continue };
        serde_json::from_str::<serde::de::IgnoredAny>(&json).unwrap();
        let encoded = encode_json(&json);
        // The reference keeps the bytes of an unknown field, and takes NaN for another value than NaN.
        if json.contains("NaN") || json.split('"').any(shadowtee_grpc::is_unknown_key) {
            decode_record(&encoded).unwrap();
            continue;
        }
        assert_eq!(decode_record(&encoded).unwrap(), json, "{}", hex::encode(&bytes));
        if let Some(expected) = parse_record(&bytes) {
            let [actual, expected] = [parse_record(&encoded).unwrap(), expected].map(|message| {
                let json = decode_record(&message.encode_to_vec()).unwrap();
                serde_json::from_str::<serde_json::Value>(&json).unwrap()
            });
            assert_eq!(actual, expected, "{}", hex::encode(&bytes));
            compared_count += 1;
        }
    }
    assert!(compared_count > 4000, "{compared_count}");
}

//! The binary codecs, GraphQL, images and the media-type table.

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use shadowtee_codec::graphql::{Document, Role, decode_string};
use shadowtee_codec::image::create_stand_in;
use shadowtee_codec::{CodecError, Format};

/// Bodies from Python's `msgpack` and `protobuf`, in hexadecimal, and their JSON.
const BODIES: &[(Format, &str, &str)] = &[
    (
        Format::MessagePack,
        "87a46e616d65a54d6f726167a26964070596c0c3d1ff38cfffffffffffffffffcb3ff8000000000000cb7ff0\
         000000000000a3726177c40200ffa2617493d6ff6553f100d7ff773594006553f100c70cff00000000ffffff\
         fffffeae80a3657874c703034c6565a5656d707479928090",
        r#"{"name":"Morag","id":7,"5":[null,true,-200,18446744073709551615,1.5,"inf"],"raw":"00ff","at":["2023-11-14T22:13:20Z","2023-11-14T22:13:20.5Z","1969-12-31T00:00:00Z"],"ext":"Lee","empty":[{},[]]}"#,
    ),
    (
        Format::Protobuf,
        "12090a054d6f726167100112070a034c656510001a024869200728feffffffffffffffff01319a99999999f9\
         4b403a0200ff4200",
        r#"{"f2":{"f1":"Morag","f2":1},"f2":{"f1":"Lee","f2":0},"f3":"Hi","f4":7,"f5":-2,"f6":55.95,"f7":"00ff","f8":""}"#,
    ),
];
const DOCUMENT: &str = r#"query Orders($limit: [Int!] = [5] @a) { # note
    mine: orders(filter: {name: "A\"n", state: PAID, open: true, at: null, id: $id}) @skip(if: $b) {
        ...Parts ... on Order { total(rate: -1.5e3, text: """ x """) } } }
    fragment Parts on Order { id }"#;

fn decode_body(format: Format, body: &[u8]) -> Result<String, CodecError> {
    format.get_codec().unwrap().decode(body)
}

fn mutate_bytes(random: &mut StdRng, bytes: &[u8]) -> Vec<u8> {
    let mut mutant = bytes.to_vec();
    for _ in 0..random.random_range(1..4) {
        let start = random.random_range(0..=mutant.len());
        let end = mutant.len().min(start + random.random_range(0..3));
        let byte = if random.random() { random.random() } else { *bytes.choose(random).unwrap() };
        mutant.splice(start..end, random.random_bool(0.8).then_some(byte));
    }
    mutant
}

#[test]
fn media_types_have_their_formats() {
    for (content_type, expected) in [
        ("Application/Problem+JSON; charset=utf-8", Format::Json),
        ("multipart/related; type=\"application/xop+xml\"", Format::Multipart),
        ("application/vnd.msgpack", Format::MessagePack),
        ("application/x-protobuf", Format::Protobuf),
        ("application/grpc+proto", Format::Binary),
        ("application/connect+json", Format::Binary),
        ("text/event-stream", Format::EventStream),
        ("", Format::Text),
    ] {
        assert_eq!(Format::from_content_type(content_type), expected, "{content_type}");
    }
}

#[test]
fn a_binary_body_decodes_to_json_and_encodes_to_itself() {
    for &(format, body, json) in BODIES {
        let body = hex::decode(body).unwrap();
        assert_eq!(decode_body(format, &body).unwrap(), json);
        assert_eq!(format.get_codec().unwrap().encode(&body, json).unwrap(), body);
    }
}

#[test]
fn a_replacement_may_have_another_length() {
    for &(format, body, json) in BODIES {
        let edited = json.replace("Morag", &"long ".repeat(60)).replace(":7", ":1000000007");
        assert_ne!(edited, json);
        let encoded = format.get_codec().unwrap().encode(&hex::decode(body).unwrap(), &edited);
        assert_eq!(decode_body(format, &encoded.unwrap()).unwrap(), edited);
    }
}

#[test]
fn deep_nesting_and_false_lengths_are_refused() {
    let is_over_limit = |error| matches!(error, Some(CodecError::OverLimit(_)));
    assert!(is_over_limit(decode_body(Format::MessagePack, &[0x91; 100_000]).err()));
    assert!(is_over_limit(Document::parse(&"{a".repeat(100_000)).err()));
    let nested = (0..300).fold(vec![8, 1], |content: Vec<u8>, _| {
        [&[10, content.len() as u8 | 0x80, (content.len() >> 7) as u8], &content[..]].concat()
    });
    assert!(is_over_limit(decode_body(Format::Protobuf, &nested).err()));
    assert!(decode_body(Format::MessagePack, b"\xdd\xff\xff\xff\xff").is_err());
    assert!(decode_body(Format::Protobuf, b"\x0a\xff\xff\xff\xff\x0f").is_err());
}

#[test]
fn a_mutated_binary_body_is_refused_or_survives_a_round_trip() {
    let (mut random, mut decoded_count) = (StdRng::seed_from_u64(1), 0);
    for _ in 0..100_000 {
        let &(format, body, _) = BODIES.choose(&mut random).unwrap();
        let body = mutate_bytes(&mut random, &hex::decode(body).unwrap());
        let Ok(json) = decode_body(format, &body) else { continue };
        serde_json::from_str::<serde_json::Value>(&json).unwrap();
        let encoded = format.get_codec().unwrap().encode(&body, &json).unwrap();
        assert_eq!(decode_body(format, &encoded).unwrap(), json, "{}", hex::encode(body));
        decoded_count += 1;
    }
    assert!(decoded_count > 5000, "{decoded_count}");
}

#[test]
fn a_graphql_document_lists_every_name_and_literal() {
    let document = Document::parse(DOCUMENT).unwrap();
    let items = document.items.iter().map(|(role, range)| match role {
        Role::Field => format!("{}(", &DOCUMENT[range.clone()]),
        Role::End => ")".into(),
        Role::Name => format!("<{}>", &DOCUMENT[range.clone()]),
        _ => format!("{role:?}:{}", &DOCUMENT[range.clone()]),
    });
    assert_eq!(
        String::from_iter(items),
        "<Orders>limit(<Int>Number:5a())Comment: note<mine>orders(filter(name(String:\"A\\\"n\")\
         state(Enum:PAID)open(Boolean:true)at()id(<id>))skip(if(<b>))<Parts><Order>total(\
         rate(Number:-1.5e3)text(String:\"\"\" x \"\"\")))<Parts><Order>id()"
    );
    assert_eq!(document.operation_names, ["Orders"]);
    assert_eq!(Document::parse("{ a: cart { id } }").unwrap().operation_names, ["cart"]);
    assert_eq!(decode_string("\"\"\"\n  a\n   \\\"\"\"\n \"\"\"").unwrap(), "a\n \"\"\"");
    for text in ["", "{ a(b: \"c) }", "{ a(b: 01) }", "{\"a\":1}", "query Ann Lee { a }", "{ a"] {
        assert!(Document::parse(text).is_err(), "{text}");
    }
}

#[test]
fn a_mutated_graphql_document_has_only_keywords_outside_its_items() {
    let (mut random, mut parsed_count) = (StdRng::seed_from_u64(1), 0);
    for _ in 0..100_000 {
        let mutant = mutate_bytes(&mut random, DOCUMENT.as_bytes());
        let text = String::from_utf8_lossy(&mutant);
        let Ok(document) = Document::parse(&text) else { continue };
        let (mut remainder, mut end) = (String::new(), 0);
        for (role, range) in document.items {
            remainder.extend([&text[end..range.start], " "]);
            end = range.end;
            _ = (role == Role::String).then(|| decode_string(&text[range]));
        }
        remainder.push_str(&text[end..]);
        let mut words = remainder.split(|symbol: char| !symbol.is_alphanumeric());
        assert!(
            words.all(|word| ["", "query", "fragment", "on", "null"].contains(&word)),
            "{text}"
        );
        parsed_count += 1;
    }
    assert!(parsed_count > 5000, "{parsed_count}");
}

#[test]
fn a_stand_in_has_the_type_and_dimensions_of_its_image_and_nothing_else() {
    let mut random = StdRng::seed_from_u64(1);
    for header in [
        &b"\x89PNG\r\n\x1a\n\0\0\0\x0dIHDR\0\0\x01\x2d\0\0\0\x43\x08\x02\0\0\0"[..],
        b"\xff\xd8\xff\xc0\0\x11\x08\0\x43\x01\x2d\x03",
        b"GIF87a\x2d\x01\x43\0\0\0\0",
        b"RIFF\0\0\0\0WEBPVP8X\x0a\0\0\0\0\0\0\0\x2c\x01\0\x42\0\0",
    ] {
        let image = [header, b"Morag Quillfeather"].concat();
        let stand_in = create_stand_in(&image, &[b'0'; 16]).unwrap().bytes;
        assert_eq!(imagesize::image_type(&stand_in).ok(), imagesize::image_type(&image).ok());
        let size = imagesize::blob_size(&stand_in).unwrap();
        assert_eq!((size.width, size.height), (301, 67));
        assert_eq!(
            create_stand_in(&[header, &[0; 18]].concat(), &[b'0'; 16]).unwrap().bytes,
            stand_in
        );
        for _ in 0..200 {
            _ = create_stand_in(&mutate_bytes(&mut random, &image), &[b'0'; 16]);
        }
    }
    let huge = b"\x89PNG\r\n\x1a\n\0\0\0\x0dIHDR\0\0\xff\xff\0\0\xff\xff\x08\x02\0\0\0";
    assert!(matches!(create_stand_in(huge, &[0; 16]), Err(CodecError::OverLimit(_))));
}

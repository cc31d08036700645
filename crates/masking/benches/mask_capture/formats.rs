//! Times bodies of each format, from 100 bytes to 8 MiB, in which every value is new and tokenized.

use std::hint::black_box;
use std::io::Read;
use std::time::Instant;

use rand::Rng;
use rand::rngs::StdRng;
use serde_json::{Value, json};
use shadowtee_capture::{Failure, Headers, Outcome, Timestamp};
use shadowtee_codec::{BodyCodec, Format};
use shadowtee_masking::{Key, Masker, Policy};

use crate::corpus::{ROUTE, generate_capture, generate_words};

const SIZES: [usize; 5] = [100, 2500, 16 << 10, 1 << 20, 8 << 20];
const BYTES_PER_PASS: usize = 2 << 20;
/// A name, the media type, and the text before, of and after the records. A record has `$0` to `$2`.
pub const FORMATS: [(&str, &str, [&str; 3]); 12] = [
    ("json", "application/json", ["[", r#"{"id":$0,"name":"$1","note":"$2"},"#, "{}]"]),
    ("json_kept", "application/json", ["[", r#"{"sku":$0,"dish":"$1","menu":"$2"},"#, "{}]"]),
    ("json_gzip", "application/json", ["[", r#"{"id":$0,"name":"$1","note":"$2"},"#, "{}]"]),
    ("json_lines", "application/jsonl", ["", "{\"id\":$0,\"name\":\"$1\",\"note\":\"$2\"}\n", ""]),
    ("form", "application/x-www-form-urlencoded", ["", "id=$0&name=$1&note=$2&", ""]),
    ("xml", "text/xml", ["<a>", "<b id='$0'><name>$1</name><note>$2</note></b>", "</a>"]),
    (
        "multipart",
        "multipart/mixed; boundary=B",
        ["", "--B\r\nContent-Disposition: form-data; name=a\r\n\r\n$0 $1 $2\r\n", "--B--"],
    ),
    (
        "event_stream",
        "text/event-stream",
        ["", "data: {\"id\":$0,\"name\":\"$1\",\"note\":\"$2\"}\n\n", ""],
    ),
    ("graphql", "application/graphql", ["{", r#"a(id:$0,name:"$1",note:"$2") "#, "}"]),
    // These are generated as JSON, and their sizes are those of the JSON.
    ("message_pack", "application/msgpack", ["[", r#"{"id":$0,"name":"$1","note":"$2"},"#, "{}]"]),
    ("protobuf", "application/protobuf", ["[", r#"{"id":$0,"name":"$1","note":"$2"},"#, "{}]"]),
    ("text", "text/plain", ["", "$0 $1, $2.\n", ""]),
];

/// Converts the records in `json` to the format `name`, by filling in a body of the same structure.
pub fn encode_records(codec: &dyn BodyCodec, name: &str, json: &[u8]) -> Vec<u8> {
    let json = str::from_utf8(json).unwrap().replace(",{}]", "]");
    let record_count = json.matches('{').count();
    if name == "protobuf" {
        let json = format!("{{{}}}", json[1..json.len() - 1].replace('{', r#""f1":{"#));
        return codec.encode(&b"\x0a\x06\x08\0\x12\0\x1a\0".repeat(record_count), &json).unwrap();
    }
    let records = b"\x83\xa0\0\xa0\xa0\xa0\xa0".repeat(record_count);
    let template = [&[0xdd], &(record_count as u32).to_be_bytes()[..], &records].concat();
    codec.encode(&template, &json).unwrap()
}

/// Returns the megabytes per second of the best of three passes, by format and size.
pub fn measure_formats(
    key: &Key,
    random: &mut StdRng,
    is_selected: impl Fn(&str) -> bool,
) -> Value {
    let policy = Policy::parse(&format!("{ROUTE}keep = ['body.sku', 'body.dish', 'body.menu']"));
    let (mut masker, mut results) = (Masker::new(key, &policy.unwrap()), json!({}));
    for (name, content_type, [prefix, record, suffix]) in FORMATS {
        if !is_selected(&format!("formats/{name}/")) {
            continue;
        }
        let measure_size = |size: usize| {
            let mut byte_count = 0;
            let generate = |_| {
                let mut body = prefix.to_owned();
                while body.len() < size {
                    let [first, second] = [2, 5].map(|count| generate_words(random, count));
                    let id = random.random_range(1..9_000_000).to_string();
                    let record =
                        record.replace("$0", &id).replace("$1", &first).replace("$2", &second);
                    body += &if name == "form" { record.replace(' ', "+") } else { record };
                }
                let mut body = (body + suffix).into_bytes();
                byte_count += body.len();
                let mut capture = generate_capture(random);
                let request = &mut capture.exchange.request;
                request.headers = Headers::from_iter([("content-type", content_type)]);
                if name == "json_gzip" {
                    let plain = std::mem::take(&mut body);
                    flate2::read::GzEncoder::new(&*plain, Default::default())
                        .read_to_end(&mut body)
                        .unwrap();
                    request.headers.push("content-encoding", b"gzip");
                }
                if let Some(codec) = Format::from_content_type(content_type).get_codec() {
                    body = encode_records(codec, name, &body);
                }
                request.body = body.into();
                capture.exchange.outcome = Outcome::Failure(Failure::Reset);
                capture
            };
            let captures: Vec<_> =
                (0..BYTES_PER_PASS.div_ceil(size.max(1000))).map(generate).collect();
            let measure_pass = |_| {
                let start = Instant::now();
                for capture in &captures {
                    black_box(masker.mask_capture(capture, Timestamp(1)).unwrap());
                }
                byte_count as u128 / start.elapsed().as_micros()
            };
            (0..3).map(measure_pass).max()
        };
        results[name] = json!(SIZES.map(measure_size));
    }
    results
}

//! Times each codec against JSON with the same records, as an agent masks and compresses them.

use std::hint::black_box;

use rand::Rng;
use rand::rngs::StdRng;
use rustix::time::{ClockId, clock_gettime};
use serde_json::{Value, json};
use shadowtee_capture::{Failure, Headers, Outcome, RawCapture, Timestamp};
use shadowtee_codec::Format;
use shadowtee_masking::{Key, Masker, Policy};

use crate::corpus::{generate_capture, generate_words};
use crate::formats::{FORMATS, encode_records};

const RECORD_COUNTS: [usize; 3] = [1, 32, 16_384];
const RECORDS_PER_PASS: usize = 16_384;
const PASS_COUNT: usize = 9;
const CODECS: [&str; 7] =
    ["json", "event_stream", "graphql", "message_pack", "protobuf", "grpc", "grpc_stream"];
const PROTO: &str = "syntax = 'proto3';
    service Shop { rpc grpc(List) returns (List); rpc grpc_stream(stream Record) returns (List); }
    message List { repeated Record items = 1; }
    message Record { int64 id = 1; string name = 2; string note = 3; }";
const KEEP_RULE: &str = "keep = ['body.**.id', 'body.**.name', 'body.**.note', 'body.**.f1', 'body.**.f2', 'body.**.f3']";

fn load_policy(rules: &str) -> Policy {
    let directory = tempfile::tempdir().unwrap();
    let write_file = |name, content: &[u8]| std::fs::write(directory.path().join(name), content);
    write_file("shop.proto", PROTO.as_bytes()).unwrap();
    let mut compiler = protox::Compiler::new([directory.path()]).unwrap();
    let set = compiler.open_file("shop.proto").unwrap().encode_file_descriptor_set();
    write_file("shop.binpb", &set).unwrap();
    let text = format!("descriptor_sets = ['shop.binpb']\n[inbound.'POST /{{*path}}']\n{rules}");
    write_file("policy.toml", text.as_bytes()).unwrap();
    Policy::load(&directory.path().join("policy.toml")).unwrap()
}

/// Returns `capture` with a request that has `records` in the format `name`.
fn fill_capture(
    mut capture: RawCapture,
    name: &str,
    records: &[[String; 3]],
    policy: &Policy,
) -> RawCapture {
    let is_grpc = name.starts_with("grpc");
    let format = FORMATS.iter().find(|format| format.0 == if is_grpc { "json" } else { name });
    let &(_, content_type, [prefix, template, suffix]) = format.unwrap();
    let format_record = |[id, name, note]: &[String; 3]| {
        template.replace("$0", id).replace("$1", name).replace("$2", note)
    };
    let text = [prefix, &String::from_iter(records.iter().map(format_record)), suffix].concat();
    let request = &mut capture.exchange.request;
    request.target = format!("/Shop/{name}");
    request.headers = Headers::from_iter([(
        "content-type",
        if is_grpc { "application/grpc" } else { content_type },
    )]);
    let list = text.replace(",{}]", "]");
    request.body = match Format::from_content_type(content_type).get_codec() {
        Some(codec) => encode_records(codec, name, text.as_bytes()).into(),
        None if name == "grpc" => format!(r#"{{"items":{list}}}"#).into(),
        None => list.into(),
    };
    if let Some(call) = policy.detect_call(request) {
        *request = call.encode_request(request).unwrap();
    }
    capture.exchange.outcome = Outcome::Failure(Failure::Reset);
    capture
}

fn read_thread_time() -> f64 {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}

/// Returns each codec's CPU time over JSON's, by action and record count. The codecs take turns, and
/// each one's fastest pass counts.
pub fn measure_codecs(key: &Key, random: &mut StdRng) -> Value {
    let mut results = json!({});
    for (action, rules) in [("tokenize", ""), ("keep", KEEP_RULE)] {
        let policy = load_policy(rules);
        let mut masker = Masker::new(key, &policy);
        let ratios = RECORD_COUNTS.map(|record_count| {
            let generate_record = |_| {
                let id = random.random_range(1..9_000_000).to_string();
                [id, generate_words(random, 2), generate_words(random, 5)]
            };
            let records = Vec::from_iter((0..RECORDS_PER_PASS).map(generate_record));
            let captures = CODECS.map(|name| {
                let build_capture =
                    |chunk| fill_capture(generate_capture(random), name, chunk, &policy);
                Vec::from_iter(records.chunks(record_count).map(build_capture))
            });
            let mut times = [f64::MAX; CODECS.len()];
            for index in (0..CODECS.len()).cycle().take(CODECS.len() * PASS_COUNT) {
                let start = read_thread_time();
                for capture in &captures[index] {
                    black_box(masker.mask_capture(capture, Timestamp(1)).unwrap());
                }
                times[index] = times[index].min(read_thread_time() - start);
            }
            times.map(|time| (time / times[0] * 100.0).round() / 100.0)
        });
        for (index, name) in CODECS.into_iter().enumerate().skip(1) {
            results[action][name] = json!(ratios.map(|ratios| ratios[index]));
        }
    }
    results
}

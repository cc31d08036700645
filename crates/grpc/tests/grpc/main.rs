//! Tests of the public API. `prost-reflect` is the reference for what a message means.

mod calls;
mod messages;

use std::sync::{Arc, LazyLock};

use prost_reflect::prost::Message;
use prost_reflect::{DescriptorPool, DynamicMessage, MessageDescriptor};
use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use shadowtee_capture::{Headers, Request};
use shadowtee_codec::CodecError;
use shadowtee_grpc::{Call, Schema};

const UNARY_PATH: &str = "/test.v1.Records/Get";
const STREAM_PATH: &str = "/test.v1.Records/Sync";
const UNDECLARED_PATH: &str = "/test.v1.Records/Other";

static DESCRIPTORS: LazyLock<(Arc<Schema>, MessageDescriptor)> = LazyLock::new(|| {
    let directory = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/grpc");
    let set = protox::compile(["test.proto"], [directory]).unwrap().encode_to_vec();
    let pool = DescriptorPool::decode(&*set).unwrap();
    (Schema::compile(&set).unwrap().into(), pool.get_message_by_name("test.v1.Record").unwrap())
});

/// Encodes a `Record` in the text format.
fn encode_record(text: &str) -> Vec<u8> {
    DynamicMessage::parse_text_format(DESCRIPTORS.1.clone(), text).unwrap().encode_to_vec()
}

fn build_request(path: &str, content_type: &str, body: impl Into<Vec<u8>>) -> Request {
    let headers = Headers::from_iter([("content-type", content_type)]);
    Request { target: path.into(), headers, body: body.into().into(), ..Request::default() }
}

/// The coding `repeat` has a byte for each MiB of JSON, and `reverse` reverses the bytes.
fn decompress_message(bytes: &[u8], coding: &str) -> Result<Vec<u8>, CodecError> {
    match coding {
        "reverse" => Ok(bytes.iter().rev().copied().collect()),
        "repeat" => Ok([&b"0"[..], &vec![b' '; bytes.len() << 20]].concat()),
        _ => Err(CodecError::Invalid("coding")),
    }
}

fn detect_call(request: &Request) -> Call {
    Call::detect(&DESCRIPTORS.0, request, decompress_message).unwrap()
}

fn build_frame(flags: u8, content: &[u8]) -> Vec<u8> {
    [&[flags], &(content.len() as u32).to_be_bytes()[..], content].concat()
}

fn mutate_bytes(random: &mut StdRng, bytes: &[u8]) -> Vec<u8> {
    let mut mutant = bytes.to_vec();
    for _ in 0..random.random_range(1..3) {
        let index = random.random_range(0..mutant.len());
        match random.random_range(0..4) {
            0 => mutant[index] = random.random(),
            1 => mutant[index] ^= 1 << random.random_range(0..8),
            2 => mutant.insert(index, *bytes.choose(random).unwrap()),
            _ => mutant.truncate(index + 1),
        }
    }
    mutant
}

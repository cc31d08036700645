//! Times masking, compression and the checksum of synthetic 2.5 KB checkout captures.
//!
//! Run it with `cargo bench -p shadowtee-masking [-- NAME]`. The last line of output is a JSON object.

#![allow(clippy::print_stdout, clippy::print_stderr, reason = "a benchmark")]

mod codecs;
mod corpus;
mod formats;
mod natural_language;

use std::hint::black_box;
use std::time::Instant;

use rand::SeedableRng;
use rand::rngs::StdRng;
use serde_json::json;
use shadowtee_capture::{PayloadDecoder, RawCapture, Timestamp};
use shadowtee_masking::{ColumnType, Direction, Key, Masker, Policy};

use crate::corpus::{ROUTE, RULES, generate_capture, generate_words};

const CAPTURE_COUNT: usize = 8192;
const PASS_COUNT: usize = 5;
const BATCH_SIZE: usize = 128;

/// Returns the microseconds per item of the fastest, median and 90th percentile batch. On a busy
/// machine, the fastest batch is the closest to an idle core.
fn measure_passes<T>(items: &[T], mut process: impl FnMut(&T)) -> [f64; 3] {
    let measure_batch = |batch: &[T]| {
        let start = Instant::now();
        batch.iter().for_each(&mut process);
        (start.elapsed().as_secs_f64() * 1e8 / batch.len() as f64).round() / 100.0
    };
    let mut times: Vec<_> =
        (0..PASS_COUNT).flat_map(|_| items.chunks_exact(BATCH_SIZE)).map(measure_batch).collect();
    times.sort_by(f64::total_cmp);
    [0, 5, 9].map(|tenths| times[times.len() * tenths / 10])
}

/// Trains a dictionary on other masked captures, as the log does for its agents.
fn train_dictionary(masker: &mut Masker, random: &mut StdRng) -> Vec<u8> {
    let encode_sample = |_| {
        let record = masker.mask_capture(&generate_capture(random), Timestamp(1)).unwrap();
        zstd::decode_all(&record.record().payload[1..]).unwrap()
    };
    zstd::dict::from_samples(&(0..1000).map(encode_sample).collect::<Vec<_>>(), 32 << 10).unwrap()
}

fn main() {
    let is_selected = |name: &str| {
        let mut filters = std::env::args().skip(1).filter(|argument| !argument.starts_with('-'));
        filters.next().is_none_or(|filter| name.contains(&filter))
    };
    let mut random = StdRng::seed_from_u64(1);
    let captures: Vec<_> = (0..CAPTURE_COUNT).map(|_| generate_capture(&mut random)).collect();
    let get_size = |capture: &RawCapture| {
        let (request, response) =
            (&capture.exchange.request, capture.exchange.outcome.response().unwrap());
        [request.headers.as_bytes(), &request.body, response.headers.as_bytes(), &response.body]
            .concat()
            .len()
    };
    let mut results =
        json!({"capture_bytes": captures.iter().map(get_size).sum::<usize>() / CAPTURE_COUNT});
    let key = Key::from_bytes([7; 32]);
    for (name, policy) in [
        ("12_sensitive_values", [ROUTE, RULES].concat()),
        ("every_field", ["presets = []\n", ROUTE].concat()),
    ] {
        if !is_selected(name) {
            continue;
        }
        let mut masker = Masker::new(&key, &Policy::parse(&policy).unwrap());
        let record = masker.mask_capture(&captures[0], Timestamp(1)).unwrap().into_record();
        let decoded = PayloadDecoder::new().unwrap().decode(&record).unwrap();
        assert!(!format!("{decoded:?}").contains("4242424242424242"));
        let dictionary = train_dictionary(&mut masker, &mut random);
        masker.set_dictionary(&dictionary).unwrap();
        let mask_us = measure_passes(&captures, |capture| {
            black_box(masker.mask_exchange(Direction::Inbound, &capture.exchange).unwrap());
        });
        let total_us = measure_passes(&captures, |capture| {
            let masked = masker.mask_capture(capture, Timestamp(1)).unwrap();
            black_box(crc_fast::checksum(
                crc_fast::CrcAlgorithm::Crc32Iscsi,
                &masked.record().payload,
            ));
        });
        results[name] = json!({"mask_us": mask_us, "mask_compress_checksum_us": total_us});
    }

    results["formats_megabytes_per_second"] =
        formats::measure_formats(&key, &mut random, is_selected);
    if is_selected("codecs") {
        results["codec_cost_over_json"] = codecs::measure_codecs(&key, &mut random);
    }
    if is_selected("natural_language") {
        let rates = natural_language::measure_natural_language(&key, &mut random);
        results["masking_mb_per_second"] = rates[1].clone();
        results["natural_language_megabytes_per_second"] = rates;
    }
    if is_selected("four_word_column") {
        let values: Vec<_> = (0..100_000).map(|_| generate_words(&mut random, 4)).collect();
        let text_type = ColumnType::Text { max_length: None };
        let mut column = Masker::new(&key, &Policy::default())
            .create_column_masker("public", "t", "c", text_type);
        let mut output = String::new();
        results["four_word_column_us"] = json!(measure_passes(&values, |value| {
            output.clear();
            column.mask_value(value, &mut output).unwrap();
        }));
    }
    println!("{results}");
}

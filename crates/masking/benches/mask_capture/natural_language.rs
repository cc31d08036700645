//! Times 16 KiB JSON responses of reviews, in which every value is tokenized.
//!
//! Words follow Zipf's law over a vocabulary of 50,000, as those of English do. Every response is
//! new and is masked once, so only the vocabulary repeats. `MASKING_TEXT_FILE` names a file of real
//! text to take the words from instead.

use std::hint::black_box;
use std::time::Duration;

use rand::Rng;
use rand::distr::weighted::WeightedIndex;
use rand::rngs::StdRng;
use rustix::time::{ClockId, clock_gettime};
use serde_json::{Value, json};
use shadowtee_capture::{Headers, Outcome, RawCapture, Response, Timestamp};
use shadowtee_masking::{Key, Masker, Policy};

use crate::corpus::{ROUTE, generate_capture};

const VOCABULARY_SIZE: usize = 50_000;
const BODY_BYTES: usize = 16 << 10;
const BATCH_SIZE: usize = 16;
const BATCH_COUNT: usize = 200;

/// Returns an endless text. A word's length grows with its rank, and is 4.3 letters on average.
fn generate_text(mut random: StdRng) -> Box<dyn Iterator<Item = String>> {
    if let Some(path) = std::env::var_os("MASKING_TEXT_FILE") {
        let text = std::fs::read_to_string(path).unwrap();
        return Box::new(
            Vec::from_iter(text.split_whitespace().map(String::from)).into_iter().cycle(),
        );
    }
    let generate_word = |rank: usize| -> String {
        let length =
            1 + (rank + 1).ilog2() * 4 / 11 + random.random_range(0..=(rank + 8).ilog2() / 3);
        (0..length).map(|_| random.random_range('a'..='z')).collect()
    };
    let words = Vec::from_iter((1..=VOCABULARY_SIZE).map(generate_word));
    let ranks = WeightedIndex::new((1..=VOCABULARY_SIZE).map(|rank| 1.0 / rank as f64)).unwrap();
    Box::new(std::iter::repeat_with(move || {
        let word = &words[random.sample(&ranks)];
        match random.random_range(0..100) {
            0..6 => format!("{word},"),
            6..11 => format!("{word}."),
            11..20 => word[..1].to_uppercase() + &word[1..],
            20 => format!("{word}'s"),
            21 => random.random_range(1..2000).to_string(),
            _ => word.clone(),
        }
    }))
}

fn generate_response(
    random: &mut StdRng,
    text: &mut dyn Iterator<Item = String>,
) -> (RawCapture, usize) {
    let mut take_words = |count| Vec::from_iter(text.take(count)).join(" ");
    let mut body = String::from("[");
    while body.len() < BODY_BYTES {
        let review = json!({
            "id": random.random_range(1..9_000_000),
            "author": take_words(2),
            "rating": random.random_range(1..=5),
            "title": take_words(random.random_range(2..8)),
            "text": take_words(random.random_range(10..80)),
        });
        body += &format!("{review},");
    }
    body += "{}]";
    let (mut capture, byte_count) = (generate_capture(random), body.len());
    capture.exchange.request.body = Default::default();
    let headers = Headers::from_iter([("content-type", "application/json")]);
    capture.exchange.outcome =
        Outcome::Response(Response { headers, body: body.into(), ..Response::default() });
    (capture, byte_count)
}

/// Returns the megabytes of body per CPU second, with compression, of the fastest, the median and the
/// 90th percentile batch.
pub fn measure_natural_language(key: &Key, random: &mut StdRng) -> Value {
    let mut masker = Masker::new(key, &Policy::parse(ROUTE).unwrap());
    let mut text = generate_text(random.clone());
    let responses =
        Vec::from_iter((0..BATCH_COUNT * BATCH_SIZE).map(|_| generate_response(random, &mut text)));
    let read_cpu_time = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap();
    let measure_batch = |batch: &[(RawCapture, usize)]| {
        let start = read_cpu_time();
        for (capture, _) in batch {
            black_box(masker.mask_capture(capture, Timestamp(1)).unwrap());
        }
        let byte_count: usize = batch.iter().map(|(_, byte_count)| byte_count).sum();
        byte_count as u128 / (read_cpu_time() - start).as_micros()
    };
    let mut rates = Vec::from_iter(responses.chunks(BATCH_SIZE).map(measure_batch));
    rates.sort_by(|left, right| right.cmp(left));
    json!([0, 5, 9].map(|tenths| rates[rates.len() * tenths / 10]))
}

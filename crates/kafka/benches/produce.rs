//! Times the broker on Produce requests with small and large JSON messages, for each codec.

#![allow(clippy::print_stdout, reason = "a benchmark")]

#[path = "../tests/support/mod.rs"]
mod support;

use std::time::{Duration, Instant};

use kafka_protocol::records::Record;
use shadowtee_kafka::{Broker, Topics};

use crate::support::*;

const MEASUREMENT_TIME: Duration = Duration::from_millis(100);
const REPETITION_COUNT: usize = 5;

fn build_value(seed: usize, byte_count: usize) -> String {
    let mut value = String::from("[");
    while value.len() < byte_count {
        let number = (seed + value.len()).wrapping_mul(2_654_435_761) % 1_000_000;
        value += &format!(
            r#"{{"sku":"SKU-{number}","quantity":{},"price":{}}},"#,
            number % 7,
            number % 9973
        );
    }
    value + "{}]"
}

fn main() {
    println!("messages  bytes each  codec   µs per request (best to worst of {REPETITION_COUNT})");
    for (message_count, byte_count) in [(1, 200), (1000, 200), (1, 1 << 20)] {
        let records = Vec::from_iter((0..message_count).map(|index| Record {
            offset: index as i64,
            sequence: index as i32,
            ..build_record(build_value(index, byte_count))
        }));
        for compression in COMPRESSIONS {
            let batch =
                encode_batch(&records, compression, |input| compress_bytes(input, compression));
            let frame = encode_request(&build_produce_request(batch), 9);
            let mut broker = Broker::new("kafka.test", 9092, Topics::new([].into(), 1));
            let mut times = [(); REPETITION_COUNT].map(|()| {
                let (start, mut request_count) = (Instant::now(), 0);
                while start.elapsed() < MEASUREMENT_TIME {
                    assert_eq!(
                        broker.handle_request(frame.clone()).unwrap().messages.len(),
                        message_count
                    );
                    request_count += 1;
                }
                start.elapsed() / request_count
            });
            times.sort();
            let [best, worst] =
                [0, REPETITION_COUNT - 1].map(|index| times[index].as_secs_f64() * 1e6);
            let codec = format!("{compression:?}");
            println!("{message_count:8}  {byte_count:10}  {codec:6}  {best:.1} to {worst:.1}");
        }
    }
}

//! Checkout-like requests from customers whose activity is Zipf-distributed.

use std::io::Write;
use std::time::{SystemTime, UNIX_EPOCH};

use rand::Rng;
use rand::distr::{Alphabetic, SampleString};
use serde_json::json;

const CUSTOMER_COUNT: f64 = 1e6;
/// Sessions begin at this many evenly spaced times within `session_seconds`.
const PHASE_COUNT: u32 = 1000;
const MAX_POOL_BYTES: usize = 16 << 20;

pub struct Sample {
    /// The head without the session key and the final empty line.
    head_prefix: String,
    customer: u32,
    pub body: Vec<u8>,
}

impl Sample {
    /// Writes the head to `output`. With `session_seconds`, each customer gets a new session key
    /// that often. The key depends on the wall clock, so generators on different hosts agree.
    pub fn write_head(&self, session_seconds: Option<f64>, output: &mut Vec<u8>) {
        let session_index = session_seconds.map_or(0, |seconds| {
            let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
            let phase = f64::from(self.customer % PHASE_COUNT) / f64::from(PHASE_COUNT);
            (now.as_secs_f64() / seconds + phase) as u64
        });
        let key = session_index * CUSTOMER_COUNT as u64 + u64::from(self.customer);
        output.extend_from_slice(self.head_prefix.as_bytes());
        write!(output, "X-Customer-Id: {key}\r\n\r\n").expect("a Vec accepts every write");
    }
}

/// Builds distinct requests, each with a JSON body of about `body_bytes`. The busiest customer has
/// the rank `first_rank`.
pub fn build_samples(body_bytes: usize, first_rank: f64) -> Vec<Sample> {
    let mut rng = rand::rng();
    (0..(MAX_POOL_BYTES / body_bytes).max(1))
        .map(|_| build_sample(&mut rng, body_bytes, first_rank))
        .collect()
}

fn build_sample(rng: &mut impl Rng, body_bytes: usize, first_rank: f64) -> Sample {
    let customer = (first_rank * (CUSTOMER_COUNT / first_rank).powf(rng.random())) as u32;
    let build_item = |_| {
        json!({
            "menu_item_id": rng.random_range(1..100_000),
            "quantity": rng.random_range(1..5),
            "price_cents": rng.random_range(100..5000),
            "category": "main course",
            "size": "regular",
        })
    };
    let items: Vec<_> = (0..body_bytes.saturating_sub(150).div_ceil(95)).map(build_item).collect();
    let body = json!({
        "customer": {
            "name": format!("{} {}", Alphabetic.sample_string(rng, 6), Alphabetic.sample_string(rng, 8)),
            "email": format!("customer{customer}@mail.test"),
            "phone": format!("+4477009{:05}", customer % 100_000),
        },
        "currency": "GBP",
        "items": items,
    })
    .to_string();
    let head_prefix = format!(
        "POST /carts/{}/checkout HTTP/1.1\r\nHost: shop.test\r\nUser-Agent: shop-app/5.2\r\n\
         Accept: application/json\r\nContent-Type: application/json\r\nContent-Length: {}\r\n",
        rng.random::<u32>(),
        body.len(),
    );
    Sample { head_prefix, customer, body: body.into_bytes() }
}

//! Checkout-like requests from customers whose activity is Zipf-distributed.

use rand::Rng;
use rand::distr::{Alphabetic, SampleString};
use serde_json::json;

const CUSTOMER_COUNT: f64 = 1e6;
const MAX_POOL_BYTES: usize = 16 << 20;

pub struct Sample {
    pub bytes: Vec<u8>,
    pub body_start: usize,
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
    let head = format!(
        "POST /carts/{}/checkout HTTP/1.1\r\nHost: shop.test\r\nUser-Agent: shop-app/5.2\r\n\
         Accept: application/json\r\nX-Customer-Id: {customer}\r\n\
         Content-Type: application/json\r\nContent-Length: {}\r\n\r\n",
        rng.random::<u32>(),
        body.len(),
    );
    Sample { body_start: head.len(), bytes: (head + &body).into_bytes() }
}

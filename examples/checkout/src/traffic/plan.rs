//! The seeded plan of sessions. It does not depend on any response or on timing.

use std::time::Duration;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_distr::{Exp, Zipf};

use crate::dataset::{self, DatasetSize, MENU_LENGTH};
use crate::regression::OrderSize;

const MAX_LINE_COUNT: usize = 4;
/// A menu, a cart, a checkout, an order lookup, and the mean number of added lines.
const MEAN_REQUESTS_PER_SESSION: f64 = 4.0 + (1 + MAX_LINE_COUNT) as f64 / 2.0;
const CUSTOMER_SKEW: f64 = 0.8;
const RESTAURANT_SKEW: f64 = 1.1;
const TIPS_CENTS: [i64; 10] = [0, 0, 0, 100, 100, 200, 200, 300, 500, 1000];

pub struct CartLine {
    pub menu_item_id: i64,
    pub quantity: i64,
}

pub struct SessionPlan {
    pub index: u64,
    /// The time from the start of the traffic to the session's first request.
    pub start_offset: Duration,
    pub customer_id: i64,
    pub restaurant_id: i64,
    pub lines: Vec<CartLine>,
    pub tip_cents: i64,
    /// Seeds the choice of gateway and the think time for each request.
    pub seed: u64,
}

impl SessionPlan {
    pub fn order_size(&self) -> OrderSize {
        let get_line_cents =
            |line: &CartLine| line.quantity * dataset::get_price_cents(line.menu_item_id);
        OrderSize {
            item_count: self.lines.iter().map(|line| line.quantity).sum(),
            subtotal_cents: self.lines.iter().map(get_line_cents).sum(),
            tip_cents: self.tip_cents,
        }
    }

    pub fn total_cents(&self) -> i64 {
        self.order_size().subtotal_cents
            + self.tip_cents
            + dataset::get_delivery_fee_cents(self.restaurant_id)
    }
}

/// Plans an endless Poisson stream of sessions that make `request_rate` requests a second.
pub fn plan_sessions(
    seed: u64,
    request_rate: f64,
    size: DatasetSize,
) -> anyhow::Result<impl Iterator<Item = SessionPlan>> {
    let mut rng = StdRng::seed_from_u64(seed);
    let intervals = Exp::new(request_rate / MEAN_REQUESTS_PER_SESSION)?;
    let customers = Zipf::new(size.customer_count as f64, CUSTOMER_SKEW)?;
    let restaurants = Zipf::new(size.restaurant_count as f64, RESTAURANT_SKEW)?;
    let mut start_offset = Duration::ZERO;
    Ok((0..).map(move |index| {
        start_offset += Duration::from_secs_f64(rng.sample(intervals));
        let restaurant_id = rng.sample(restaurants) as i64;
        let lines = (0..rng.random_range(1..=MAX_LINE_COUNT))
            .map(|_| CartLine {
                menu_item_id: dataset::get_menu_item_id(
                    restaurant_id,
                    rng.random_range(0..MENU_LENGTH),
                ),
                quantity: rng.random_range(1..=3),
            })
            .collect();
        SessionPlan {
            index,
            start_offset,
            customer_id: rng.sample(customers) as i64,
            restaurant_id,
            lines,
            tip_cents: *TIPS_CENTS.choose(&mut rng).expect("TIPS_CENTS is not empty"),
            seed: rng.random(),
        }
    }))
}

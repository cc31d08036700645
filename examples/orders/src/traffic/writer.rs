//! Another service, which changes the order service's rows by SQL and passes no gateway.

use std::convert::Infallible;
use std::time::Duration;

use example_checkout::DatabaseOptions;
use rand::Rng;
use rand::rngs::StdRng;

use super::{sample_customer_id, sample_restaurant_id};
use crate::database::MENU_LENGTH;

const REQUESTS_PER_STATEMENT: u64 = 10;

/// Commits statements in proportion to `request_rate`, and returns only on an error.
pub async fn run_writer(
    database: &DatabaseOptions,
    request_rate: u32,
    mut rng: StdRng,
) -> anyhow::Result<Infallible> {
    let connection = database.create_pool()?.get().await?;
    let mut interval =
        tokio::time::interval(Duration::from_secs(REQUESTS_PER_STATEMENT) / request_rate);
    loop {
        interval.tick().await;
        connection.batch_execute(&sample_statement(&mut rng)).await?;
    }
}

fn sample_statement(rng: &mut StdRng) -> String {
    let restaurant_id = sample_restaurant_id(rng);
    let menu_item_id = restaurant_id * 100 + rng.random_range(1..=MENU_LENGTH as i64);
    match rng.random_range(0..8) {
        0 => format!("UPDATE menu_items SET stock = stock + 40 WHERE id = {menu_item_id}"),
        1 => format!(
            "UPDATE menu_items SET price_cents = {} WHERE id = {menu_item_id}",
            rng.random_range(500..2000)
        ),
        2 => format!(
            "UPDATE restaurants SET delivery_fee_cents = {} WHERE id = {restaurant_id}",
            rng.random_range(100..600)
        ),
        3 | 4 => format!(
            "UPDATE customers SET credit_cents = {} WHERE id = {}",
            if rng.random_bool(0.5) { 500 } else { 0 },
            sample_customer_id(rng)
        ),
        _ => format!(
            "UPDATE orders SET status = 'accepted'
             WHERE restaurant_id = {restaurant_id} AND status = 'placed'"
        ),
    }
}

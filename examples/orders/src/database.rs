//! The seed data and the migration.

use example_checkout::DatabaseOptions;

pub const CUSTOMER_COUNT: u32 = 20_000;
pub const RESTAURANT_COUNT: u32 = 1_000;
pub const MENU_LENGTH: usize = 8;

pub async fn seed_tables(options: &DatabaseOptions) -> anyhow::Result<()> {
    let schema = include_str!("../sql/schema.sql");
    let script = format!(
        "{schema}
         INSERT INTO customers
         SELECT id, 'Customer ' || id, '+1555' || lpad(id::text, 7, '0'), 0
         FROM generate_series(1, {CUSTOMER_COUNT}) AS id;
         INSERT INTO restaurants
         SELECT id, 199 + id % 4 * 100, id FROM generate_series(1, {RESTAURANT_COUNT}) AS id;
         INSERT INTO menu_items
         SELECT id * 100 + index, id, 500 + (id + index) % 20 * 75, 100000
         FROM restaurants, generate_series(1, {MENU_LENGTH}) AS index;
         ANALYZE customers, restaurants, menu_items;"
    );
    execute_script(options, &script).await
}

pub async fn apply_migration(options: &DatabaseOptions) -> anyhow::Result<()> {
    let script = "ALTER TABLE orders ADD COLUMN IF NOT EXISTS preparation_minutes bigint";
    execute_script(options, script).await
}

async fn execute_script(options: &DatabaseOptions, script: &str) -> anyhow::Result<()> {
    Ok(options.create_pool()?.get().await?.batch_execute(script).await?)
}

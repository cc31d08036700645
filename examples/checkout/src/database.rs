//! The connection pool, the seed data and the migration.

use anyhow::Context;
use deadpool_postgres::{Manager, Pool};
use tokio_postgres::NoTls;

use crate::dataset::{self, Customer, DatasetSize, MENU_LENGTH};

/// The options of a connection pool.
#[derive(Clone, clap::Args)]
pub struct DatabaseOptions {
    /// PostgreSQL's connection URL.
    #[arg(long, env = "DATABASE_URL")]
    pub database_url: String,
    /// The largest number of connections.
    #[arg(long, env = "DATABASE_POOL_SIZE", default_value_t = 16)]
    pub pool_size: usize,
}

impl DatabaseOptions {
    /// Creates a pool that connects on demand.
    pub fn create_pool(&self) -> anyhow::Result<Pool> {
        let config = self.database_url.parse().context("invalid database_url")?;
        Ok(Pool::builder(Manager::new(config, NoTls)).max_size(self.pool_size).build()?)
    }
}

/// Applies the migration that v2 needs.
#[derive(clap::Args)]
pub struct MigrateArguments {
    #[command(flatten)]
    database: DatabaseOptions,
}

pub async fn migrate(arguments: MigrateArguments) -> anyhow::Result<()> {
    let connection = arguments.database.create_pool()?.get().await?;
    Ok(connection.batch_execute(include_str!("../sql/migration_v2.sql")).await?)
}

/// Creates v1's schema in an empty database, with customers, restaurants and menus.
#[derive(clap::Args)]
pub struct SeedArguments {
    #[command(flatten)]
    pub database: DatabaseOptions,
    #[command(flatten)]
    pub size: DatasetSize,
}

pub async fn seed(arguments: SeedArguments) -> anyhow::Result<()> {
    let mut connection = arguments.database.create_pool()?.get().await?;
    let transaction = connection.transaction().await?;
    transaction.batch_execute(include_str!("../sql/schema.sql")).await?;

    let customer_ids: Vec<i64> = (1..=arguments.size.customer_count).collect();
    let customers: Vec<_> = customer_ids.iter().copied().map(Customer::new).collect();
    let get_column = |get_value: fn(&Customer) -> &str| -> Vec<&str> {
        customers.iter().map(get_value).collect()
    };
    transaction
        .execute(
            "INSERT INTO customers
             SELECT * FROM unnest($1::bigint[], $2::text[], $3::text[], $4::text[], $5::text[])",
            &[
                &customer_ids,
                &get_column(|customer| &customer.name),
                &get_column(|customer| &customer.email),
                &get_column(|customer| &customer.phone),
                &get_column(|customer| &customer.address),
            ],
        )
        .await?;

    for restaurant_id in 1..=arguments.size.restaurant_count {
        let item_ids: Vec<_> =
            (0..MENU_LENGTH).map(|index| dataset::get_menu_item_id(restaurant_id, index)).collect();
        let prices: Vec<_> = item_ids.iter().copied().map(dataset::get_price_cents).collect();
        transaction
            .execute(
                "WITH restaurant AS (INSERT INTO restaurants VALUES ($1::bigint, 'Kitchen ' || $1, $2))
                 INSERT INTO menu_items SELECT id, $1, 'Dish ' || id % 100, price
                 FROM unnest($3::bigint[], $4::bigint[]) AS item(id, price)",
                &[&restaurant_id, &dataset::get_delivery_fee_cents(restaurant_id), &item_ids, &prices],
            )
            .await?;
    }
    transaction.batch_execute("ANALYZE customers, restaurants, menu_items").await?;
    Ok(transaction.commit().await?)
}

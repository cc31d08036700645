//! An open-world order service: sessions and a direct SQL writer change the same hot rows.
//!
//! It is a workload of `make bench-replay` and `make accuracy`, and depends on no shadowtee crate.

mod database;
mod provider;
mod regression;
mod service;
mod traffic;

use clap::Parser;
use example_checkout::DatabaseOptions;

/// An order service, its provider and its traffic.
#[derive(Parser)]
enum Command {
    Serve(service::Arguments),
    /// Creates v1's schema in an empty database, with customers, restaurants and menus.
    Seed(DatabaseOptions),
    /// Adds the column that v2 needs.
    Migrate(DatabaseOptions),
    Provider(provider::Arguments),
    Traffic(traffic::Arguments),
}

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    match Command::parse() {
        Command::Serve(arguments) => service::run(arguments).await,
        Command::Seed(options) => database::seed_tables(&options).await,
        Command::Migrate(options) => database::apply_migration(&options).await,
        Command::Provider(arguments) => provider::run(arguments).await,
        Command::Traffic(arguments) => traffic::run(arguments).await,
    }
}

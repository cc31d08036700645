//! A food delivery checkout with fake providers and a traffic generator.
//!
//! It is an ordinary service: it depends on no shadowtee crate. `examples/orders` shares its
//! HTTP and database code.

#![allow(clippy::print_stdout, clippy::print_stderr, reason = "an example")]

mod client;
mod database;
mod dataset;
mod demo;
mod providers;
mod regression;
mod server;
mod service;
mod traffic;

use std::process::ExitCode;

use clap::Parser;

pub use self::client::HttpClient;
pub use self::database::DatabaseOptions;
pub use self::server::serve;
pub use self::service::{ApiError, CustomerId, NOT_FOUND, TraceContext};

/// A food delivery checkout, its providers and its traffic.
#[derive(Parser)]
#[command(name = "shadowtee-example")]
enum Command {
    Checkout(service::Arguments),
    Migrate(database::MigrateArguments),
    Seed(database::SeedArguments),
    /// Runs a fake payment provider that journals every call.
    PaymentProvider(providers::Arguments),
    /// Runs a fake SMS provider that journals every call.
    SmsProvider(providers::Arguments),
    Traffic(traffic::Arguments),
    Demo(demo::Arguments),
    Baseline(demo::baseline::Arguments),
}

/// Runs the command in the process's arguments.
#[tokio::main]
pub async fn run_command_line() -> anyhow::Result<ExitCode> {
    match Command::parse() {
        Command::Checkout(arguments) => service::run(arguments).await?,
        Command::Migrate(arguments) => database::migrate(arguments).await?,
        Command::Seed(arguments) => database::seed(arguments).await?,
        Command::PaymentProvider(arguments) => providers::run_payments(arguments).await?,
        Command::SmsProvider(arguments) => providers::run_sms(arguments).await?,
        Command::Traffic(arguments) => traffic::run(arguments).await?,
        Command::Demo(arguments) => return demo::run(arguments).await,
        Command::Baseline(arguments) => demo::baseline::run(arguments).await?,
    }
    Ok(ExitCode::SUCCESS)
}

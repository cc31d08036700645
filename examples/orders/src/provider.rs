//! A fake provider of payments and text messages.

use std::net::SocketAddr;

use axum::routing::post;
use axum::{Json, Router};
use serde_json::{Value, json};

/// Runs a provider that answers each call with a random ID.
#[derive(clap::Args)]
pub struct Arguments {
    /// The address to listen on.
    #[arg(long)]
    listen: SocketAddr,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let router = Router::new()
        .route("/v1/charges", post(async || create_resource("ch")))
        .route("/v1/messages", post(async || create_resource("msg")));
    example_checkout::serve(arguments.listen, router).await
}

fn create_resource(prefix: &str) -> Json<Value> {
    Json(json!({ "id": format!("{prefix}_{:016x}", rand::random::<u64>()) }))
}

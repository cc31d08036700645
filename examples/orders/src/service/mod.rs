//! The order service.

mod catalog;
mod orders;

use std::net::SocketAddr;
use std::sync::Arc;

use anyhow::ensure;
use axum::Router;
use axum::extract::State;
use axum::routing::{get, post};
use deadpool_postgres::Pool;
use example_checkout::{ApiError, DatabaseOptions, HttpClient, TraceContext};
use serde::Deserialize;
use serde_json::Value;

/// Runs the order service.
#[derive(clap::Args)]
pub struct Arguments {
    /// The version to behave as.
    #[arg(long, value_enum)]
    version: Version,
    /// The address to listen on.
    #[arg(long, env = "LISTEN_ADDRESS")]
    listen: SocketAddr,
    /// The provider's base URL.
    #[arg(long, env = "PROVIDER_URL")]
    provider_url: String,
    #[command(flatten)]
    database: DatabaseOptions,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Version {
    /// Production.
    V1,
    /// Uses the added column, and has the regressions.
    V2,
    /// Uses the added column, and behaves as v1 does.
    V2Fixed,
}

struct Service {
    version: Version,
    pool: Pool,
    client: HttpClient,
    provider_url: String,
}

impl Service {
    fn is_regressed(&self) -> bool {
        self.version == Version::V2
    }

    /// Posts `body` to the provider's `path`, and returns the ID of the created resource.
    async fn call_provider(
        &self,
        context: &TraceContext,
        path: &str,
        body: Value,
    ) -> anyhow::Result<String> {
        #[derive(Deserialize)]
        struct Resource {
            id: String,
        }

        let url = format!("{}{path}", self.provider_url);
        let request = context.build_post(&url, "application/json").body(body.to_string())?;
        let (status, body) = self.client.send(request).await?;
        ensure!(status.is_success(), "POST {url} returned status {status}");
        Ok(serde_json::from_slice::<Resource>(&body)?.id)
    }
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let service = Service {
        version: arguments.version,
        pool: arguments.database.create_pool()?,
        client: HttpClient::new(),
        provider_url: arguments.provider_url,
    };
    let router = Router::new()
        .route("/health", get(check_health))
        .route("/account", get(catalog::get_account))
        .route("/restaurants/{restaurant_id}/menu", get(catalog::get_menu))
        .route("/orders", post(orders::create_order))
        .route("/orders/{order_id}", get(orders::get_order))
        .route("/orders/{order_id}/cancel", post(orders::cancel_order))
        .with_state(Arc::new(service));
    example_checkout::serve(arguments.listen, router).await
}

async fn check_health(State(service): State<Arc<Service>>) -> Result<(), ApiError> {
    Ok(service.pool.get().await?.batch_execute("SELECT 1").await?)
}

//! The checkout service.

mod carts;
mod error;
mod orders;
mod outbound;

use std::net::SocketAddr;
use std::sync::Arc;

use axum::Router;
use axum::extract::{FromRequestParts, State};
use axum::routing::{get, post};
use deadpool_postgres::Pool;
use http::StatusCode;
use http::request::Parts;

pub use self::error::{ApiError, NOT_FOUND};
pub use self::outbound::TraceContext;
use self::outbound::{ProviderOptions, Providers};
use crate::database::DatabaseOptions;
use crate::regression::{OrderSize, Regression, Version};

/// Runs the checkout service.
#[derive(clap::Args)]
pub struct Arguments {
    /// The version to behave as.
    #[arg(long, value_enum)]
    version: Version,
    /// The address to listen on.
    #[arg(long, env = "LISTEN_ADDRESS")]
    listen: SocketAddr,
    #[command(flatten)]
    database: DatabaseOptions,
    #[command(flatten)]
    providers: ProviderOptions,
}

struct Service {
    version: Version,
    pool: Pool,
    providers: Providers,
}

impl Service {
    fn has_regression(&self, regression: Regression, order: OrderSize) -> bool {
        self.version == Version::V2 && regression.is_triggered_by(order)
    }
}

/// The customer that the edge authenticated.
pub struct CustomerId(pub i64);

impl<S: Sync> FromRequestParts<S> for CustomerId {
    type Rejection = ApiError;

    async fn from_request_parts(head: &mut Parts, _: &S) -> Result<Self, ApiError> {
        let id =
            head.headers.get("x-customer-id").and_then(|value| value.to_str().ok()?.parse().ok());
        id.map(Self).ok_or(ApiError::Client(StatusCode::UNAUTHORIZED, "unauthenticated"))
    }
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let service = Service {
        version: arguments.version,
        pool: arguments.database.create_pool()?,
        providers: Providers::new(arguments.providers),
    };
    let router = Router::new()
        .route("/health", get(check_health))
        .route("/restaurants/{restaurant_id}/menu", get(carts::get_menu))
        .route("/carts", post(carts::create_cart))
        .route("/carts/{cart_id}/items", post(carts::add_item))
        .route("/carts/{cart_id}/checkout", post(orders::check_out))
        .route("/orders/{order_id}", get(orders::get_order))
        .with_state(Arc::new(service));
    crate::server::serve(arguments.listen, router).await
}

async fn check_health(State(service): State<Arc<Service>>) -> Result<(), ApiError> {
    Ok(service.pool.get().await?.batch_execute("SELECT 1").await?)
}

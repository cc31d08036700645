//! The controller's HTTP interfaces: the web UI, and Prometheus metrics with health endpoints.
//!
//! Both are clients of the controllers' leader and of the log, so any controller can serve them.
//! Pages are rendered on the server, contain no script and load nothing from elsewhere.

mod actions;
mod auth;
mod backend;
mod charts;
mod error;
mod gate_cache;
mod layout;
mod metrics;
mod pages;
mod sessions;

use std::convert::Infallible;
use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use axum::routing::{get, post};
use axum::{Router, middleware};
use shadowtee_cluster::ControllerClient;
use shadowtee_config::{Config, ControllerConfig};
use shadowtee_log::LogClient;
use tokio::net::TcpListener;

use crate::auth::Tokens;
pub use crate::auth::write_tokens;
use crate::backend::Backend;

const METRICS_RETRY_INTERVAL: Duration = Duration::from_secs(5);

/// An HTTP interface could not start or has failed.
#[derive(Debug, thiserror::Error)]
pub enum WebError {
    /// The UI has no directory to read its tokens from.
    #[error(
        "ui_listen needs cluster.credentials_directory, where `shadowtee init` writes the tokens"
    )]
    NoCredentials,
    /// A token file is unusable.
    #[error("cannot use the UI token {path}: {source}")]
    Token {
        /// The file.
        path: std::path::PathBuf,
        /// The cause.
        source: std::io::Error,
    },
    /// A listener failed.
    #[error("cannot serve HTTP on {address}: {source}")]
    Listen {
        /// The address.
        address: SocketAddr,
        /// The cause.
        source: std::io::Error,
    },
}

/// Serves the interfaces that `node` has an address for. It returns only on a failure.
///
/// Each report reads `[compare]` from `config_path` again, as `shadowtee report` does.
pub async fn serve(
    config: &Config,
    config_path: &Path,
    node: &ControllerConfig,
    controller: ControllerClient,
    log: LogClient,
) -> WebError {
    let (config_path, gate_cache) = (config_path.into(), Default::default());
    let backend = Arc::new(Backend { controller, log, config_path, gate_cache });
    let serve_ui = listen(node.ui_listen, || {
        let directory =
            config.cluster.credentials_directory.as_ref().ok_or(WebError::NoCredentials)?;
        Ok(build_ui_router(Arc::new(Tokens::load(directory)?)).with_state(Arc::clone(&backend)))
    });
    tokio::select! {
        Err(error) = serve_ui => error,
        never = serve_metrics(node.metrics_listen, &backend) => match never {},
    }
}

/// A failure of monitoring must not stop the controller, so this retries.
async fn serve_metrics(address: Option<SocketAddr>, backend: &Arc<Backend>) -> Infallible {
    let build_router = || Ok(metrics::build_router().with_state(Arc::clone(backend)));
    while let Err(error) = listen(address, build_router).await {
        tracing::error!(%error, "metrics_listen is unavailable; retrying");
        tokio::time::sleep(METRICS_RETRY_INTERVAL).await;
    }
    std::future::pending().await
}

async fn listen(
    address: Option<SocketAddr>,
    build_router: impl FnOnce() -> Result<Router, WebError>,
) -> Result<(), WebError> {
    let Some(address) = address else { return Ok(()) };
    let service = build_router()?.into_make_service_with_connect_info::<SocketAddr>();
    let result = async { axum::serve(TcpListener::bind(address).await?, service).await };
    result.await.map_err(|source| WebError::Listen { address, source })
}

fn build_ui_router(tokens: Arc<Tokens>) -> Router<Arc<Backend>> {
    Router::new()
        .route("/", get(pages::runs::show_runs))
        .route("/nodes", get(pages::nodes::show_nodes))
        .route("/audit", get(pages::runs::show_audit_log))
        .route("/runs/{run}", get(pages::overview::show_overview))
        .route("/runs/{run}/difference", get(pages::difference::show_difference))
        .route("/runs/{run}/requests", get(pages::search::show_search))
        .route("/runs/{run}/request", get(pages::request::show_request))
        .route("/runs/{run}/sign-off.html", get(pages::overview::show_sign_off))
        .route("/runs/{run}/accept", post(actions::accept_difference))
        .route(
            "/runs/{run}/revoke",
            get(pages::confirmation::confirm_revocation).post(actions::revoke_acceptance),
        )
        .route("/runs/{run}/replay", post(actions::replay_run))
        .route("/runs/{run}/stop", get(pages::confirmation::confirm_stop).post(actions::stop_run))
        .route(
            "/runs/{run}/cancel",
            get(pages::confirmation::confirm_cancel).post(actions::cancel_run),
        )
        .route_layer(middleware::from_fn_with_state(Arc::clone(&tokens), auth::require_token))
        .route("/login", get(auth::show_login).post(auth::log_in).with_state(tokens.clone()))
        .route("/logout", post(auth::log_out).with_state(tokens))
        .layer(middleware::map_response(error::render_rejection))
        .layer(middleware::from_fn(auth::guard_browser))
}

//! The HTTP server that the checkout and the providers share.

use std::net::SocketAddr;

use anyhow::Context;
use axum::serve::ListenerExt;

/// Serves `router` at `address` until the process ends.
pub async fn serve(address: SocketAddr, router: axum::Router) -> anyhow::Result<()> {
    let listener = tokio::net::TcpListener::bind(address)
        .await
        .with_context(|| format!("cannot listen on {address}"))?
        // Without TCP_NODELAY the connection still works, only more slowly.
        .tap_io(|stream| drop(stream.set_nodelay(true)));
    Ok(axum::serve(listener, router).await?)
}

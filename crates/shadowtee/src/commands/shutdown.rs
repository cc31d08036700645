//! The signals that stop a node.

use tokio::signal::unix::{SignalKind, signal};

/// Installs the handlers at once, and returns a future that completes on SIGTERM or SIGINT.
pub fn listen_for_shutdown() -> std::io::Result<impl Future<Output = ()>> {
    let mut terminate = signal(SignalKind::terminate())?;
    let mut interrupt = signal(SignalKind::interrupt())?;
    Ok(async move {
        tokio::select! {
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }
    })
}

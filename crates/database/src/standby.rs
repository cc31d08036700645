//! The hot standby that a service reaches at `database.replica_addresses`.
//!
//! It is a second server, so it refuses writes and reports recovery as production's replicas do. A
//! commit returns once the standby has applied it, so its reads do not depend on timing.

use std::collections::BTreeMap;

use tokio::sync::oneshot;
use tokio::task::JoinHandle;

use crate::{ADMIN_ROLE, Connector, Server};

/// Where the standby sees the primary's socket directory.
pub(crate) const PRIMARY_SOCKET_PATH: &str = "/postgresql/primary";
const STANDBY_NAME: &str = "shadowtee_standby";
/// The first release that has `wal_receiver_create_temp_slot`.
const TEMPORARY_SLOT_MAJOR_VERSION: u32 = 13;

pub(crate) fn add_primary_settings(settings: &mut BTreeMap<String, String>) {
    settings.insert("synchronous_standby_names".into(), STANDBY_NAME.into());
    settings.insert("synchronous_commit".into(), "remote_apply".into());
}

pub(crate) fn add_standby_settings(
    settings: &mut BTreeMap<String, String>,
    primary_port: u16,
    major_version: u32,
) {
    let primary = format!(
        "host={PRIMARY_SOCKET_PATH} port={primary_port} user={ADMIN_ROLE} application_name={STANDBY_NAME}"
    );
    let slot = (major_version >= TEMPORARY_SLOT_MAJOR_VERSION)
        .then_some(("wal_receiver_create_temp_slot", "on"));
    let fixed_settings = [
        ("primary_conninfo", primary.as_str()),
        ("hot_standby_feedback", "on"),
        // The primary's commits wait meanwhile.
        ("max_standby_streaming_delay", "1s"),
        // The virtual clock jumps.
        ("wal_receiver_timeout", "0"),
    ];
    settings.extend(
        fixed_settings.into_iter().chain(slot).map(|(name, value)| (name.into(), value.into())),
    );
}

/// Owns a standby server. Dropping it kills that.
pub(crate) struct Standby {
    task: JoinHandle<()>,
    /// Is dropped to make the task kill the server.
    lease: oneshot::Sender<()>,
}

impl Standby {
    /// If `server` ends, every session of `primary` is ended too, since no commit would return. That
    /// makes the change stream fail.
    pub(crate) fn watch(mut server: Server, primary: Connector) -> Self {
        let (lease, release) = oneshot::channel();
        let task = tokio::spawn(async move {
            tokio::select! {
                error = server.wait_for_exit() => tracing::warn!("the standby has failed: {error}"),
                _ = release => return server.kill().await,
            }
            let query = "SELECT pg_terminate_backend(pid) FROM pg_stat_activity \
                         WHERE usename IS NOT NULL AND pid <> pg_backend_pid()";
            if let Ok(client) = primary.connect("template1").await {
                let _ = client.batch_execute(query).await;
            }
        });
        Self { task, lease }
    }

    /// Waits until the server has ended.
    pub(crate) async fn kill(self) {
        drop(self.lease);
        let _ = self.task.await;
    }
}

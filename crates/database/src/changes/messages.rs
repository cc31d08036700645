//! What a service sends through its database without writing a row.

use shadowtee_capture::TableSchema;

/// The prefixes of the logical messages of `report_ddl.sql`. The channel, view or sequence follows.
const NOTIFY_PREFIX: &str = "shadowtee_notify ";
const REFRESH_PREFIX: &str = "shadowtee_refresh ";
const SETVAL_PREFIX: &str = "shadowtee_setval ";

/// A committed notification, logical message or refresh of a materialized view, a call of `setval`, a `RESTART IDENTITY`, or
/// a change of a large object.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct DatabaseEvent {
    /// `notify`, `message`, `refresh`, `setval`, `restart`, or for a large object `write` or `unlink`.
    pub operation: &'static str,
    /// The channel, the message's prefix, the view, the sequence or the truncated table.
    pub target: String,
    /// For a refresh, a checksum of the view's rows. For `setval`, the next value, and for a large object, its SHA-256.
    pub payload: Option<String>,
}

impl DatabaseEvent {
    pub(super) fn from_message(prefix: &str, content: &str) -> Self {
        let (operation, target, payload) = if let Some(channel) = prefix.strip_prefix(NOTIFY_PREFIX)
        {
            ("notify", channel, Some(content))
        } else if let Some(view) = prefix.strip_prefix(REFRESH_PREFIX) {
            ("refresh", view, Some(content))
        } else if let Some(sequence) = prefix.strip_prefix(SETVAL_PREFIX) {
            ("setval", sequence, Some(content))
        } else {
            ("message", prefix, Some(content))
        };
        Self { operation, target: target.into(), payload: payload.map(String::from) }
    }

    /// Describes the restart of the sequences of a truncated `table`.
    pub(super) fn from_restart(table: &TableSchema) -> Self {
        let target = format!("{}.{}", table.schema, table.name);
        Self { operation: "restart", target, payload: None }
    }

    /// Describes a `NOTIFY` statement or a call of `pg_notify`.
    pub fn from_notification(channel: String, payload: Option<String>) -> Self {
        Self { operation: "notify", target: channel, payload }
    }
}

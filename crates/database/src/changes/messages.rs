//! What a service sends through its database without writing a row.

/// The prefixes of the logical messages of `report_ddl.sql`. The channel, view or sequence follows.
const NOTIFY_PREFIX: &str = "shadowtee_notify ";
const REFRESH_PREFIX: &str = "shadowtee_refresh ";
const SETVAL_PREFIX: &str = "shadowtee_setval ";

/// A committed notification, logical message or refresh of a materialized view, a call of `setval`, or
/// a change of a large object.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct DatabaseEvent {
    /// `notify`, `message`, `refresh`, `setval`, or for a large object `write` or `unlink`.
    pub operation: &'static str,
    /// The channel, the message's prefix, the view or the sequence.
    pub target: String,
    /// Absent for a refresh. For `setval`, the next value, and for a large object, its SHA-256.
    pub payload: Option<String>,
}

impl DatabaseEvent {
    pub(super) fn from_message(prefix: &str, content: &str) -> Self {
        let (operation, target, payload) = if let Some(channel) = prefix.strip_prefix(NOTIFY_PREFIX)
        {
            ("notify", channel, Some(content))
        } else if let Some(view) = prefix.strip_prefix(REFRESH_PREFIX) {
            ("refresh", view, None)
        } else if let Some(sequence) = prefix.strip_prefix(SETVAL_PREFIX) {
            ("setval", sequence, Some(content))
        } else {
            ("message", prefix, Some(content))
        };
        Self { operation, target: target.into(), payload: payload.map(String::from) }
    }

    /// Describes a `NOTIFY` statement or a call of `pg_notify`.
    pub fn from_notification(channel: String, payload: Option<String>) -> Self {
        Self { operation: "notify", target: channel, payload }
    }
}

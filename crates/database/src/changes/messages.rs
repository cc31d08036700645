//! What a service sends through its database without writing a row.

/// The prefixes of the logical messages of `report_ddl.sql`. The channel or the view follows.
const NOTIFY_PREFIX: &str = "shadowtee_notify ";
const REFRESH_PREFIX: &str = "shadowtee_refresh ";

/// A committed notification, logical message or refresh of a materialized view.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct DatabaseEvent {
    /// `notify`, `message` or `refresh`.
    pub operation: &'static str,
    /// The channel, the message's prefix, or the view.
    pub target: String,
    /// Absent for a refresh, and for a `NOTIFY` statement, whose payload the server does not log.
    pub payload: Option<String>,
}

impl DatabaseEvent {
    pub(super) fn from_message(prefix: &str, content: &str) -> Self {
        let (operation, target, payload) =
            match (prefix.strip_prefix(NOTIFY_PREFIX), prefix.strip_prefix(REFRESH_PREFIX)) {
                (Some(channel), _) => ("notify", channel, Some(content)),
                (_, Some(view)) => ("refresh", view, None),
                _ => ("message", prefix, Some(content)),
            };
        Self { operation, target: target.into(), payload: payload.map(String::from) }
    }

    pub(super) fn from_notify_statement(channel: String) -> Self {
        Self { operation: "notify", target: channel, payload: None }
    }
}

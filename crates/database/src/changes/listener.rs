//! Reads the payloads of `NOTIFY` statements, whose channels only the server's log tells.
//!
//! A session in a transaction does not read the notification queue. So it can listen on a channel
//! afterwards, and still get that channel's earlier notifications.

use std::collections::BTreeSet;

use tokio::sync::mpsc::Receiver;
use tokio_postgres::{Client, Notification};

use super::DatabaseEvent;
use crate::error::{Result, SqlContext};
use crate::{Connector, quote_identifier};

/// The process ID of a backend, and a channel that it has notified.
pub(crate) type NotifySource = (i32, String);

/// A session keeps its position in the queue only while it listens on some channel.
const RESET_CHANNELS: &str = "UNLISTEN *; LISTEN shadowtee_listener";
/// Above this, the session stops listening on the channels of earlier reads.
const MAX_CHANNEL_COUNT: usize = 256;
/// Above this, the sources of earlier reads are forgotten.
const MAX_SOURCE_COUNT: usize = 1 << 16;

pub(super) struct Listener {
    client: Client,
    receiver: Receiver<Notification>,
    channels: BTreeSet<String>,
    /// What the log has reported since the last read.
    pub(super) sources: BTreeSet<NotifySource>,
    /// What it has reported at any time. The log precedes the commit, and can trail the notification.
    known_sources: BTreeSet<NotifySource>,
    /// What the last read received before the log had reported it.
    early_notifications: Vec<Notification>,
}

impl Listener {
    pub(super) async fn open(connector: &Connector, database: &str) -> Result<Self> {
        let (client, receiver) = connector.connect_for_notifications(database).await?;
        for statement in [RESET_CHANNELS, "BEGIN"] {
            client.batch_execute(statement).await.describe_sql("listen for notifications")?;
        }
        let (channels, sources, known_sources, early_notifications) = Default::default();
        Ok(Self { client, receiver, channels, sources, known_sources, early_notifications })
    }

    /// Returns the notifications of `sources`, except those of `pg_notify`, which are in `known_events`.
    /// Cancel safe.
    pub(super) async fn read_events(
        &mut self,
        known_events: &[DatabaseEvent],
    ) -> Result<Vec<DatabaseEvent>> {
        let known_events = known_events.iter().filter(|event| event.operation == "notify");
        let mut known_events = Vec::from_iter(known_events);
        if self.sources.is_empty() && self.known_sources.is_empty() && known_events.is_empty() {
            return Ok(Vec::new());
        }
        let mut script = String::new();
        if self.channels.len() > MAX_CHANNEL_COUNT {
            script = format!("{RESET_CHANNELS};");
            self.channels.clear();
        }
        for (_, channel) in &self.sources {
            script += &format!("LISTEN {};", quote_identifier(channel));
            self.channels.insert(channel.clone());
        }
        script += "COMMIT";
        // The server sends the queue between the two.
        tokio::try_join!(biased; self.client.batch_execute(&script), self.client.batch_execute("BEGIN"))
            .describe_sql("read the notifications")?;

        let mut notifications = std::mem::take(&mut self.early_notifications);
        let early_count = notifications.len();
        if self.known_sources.len() > MAX_SOURCE_COUNT {
            self.known_sources.clear();
        }
        self.known_sources.extend(std::mem::take(&mut self.sources));
        notifications.extend(std::iter::from_fn(|| self.receiver.try_recv().ok()));
        let mut events = Vec::new();
        for (index, notification) in notifications.into_iter().enumerate() {
            let source = (notification.process_id(), notification.channel().to_owned());
            let payload = Some(notification.payload().to_owned());
            let event = DatabaseEvent::from_notification(source.1.clone(), payload);
            if let Some(position) = known_events.iter().position(|known| **known == event) {
                known_events.remove(position);
            } else if self.known_sources.contains(&source) {
                events.push(event);
            } else if index >= early_count {
                self.early_notifications.push(notification);
            }
        }
        Ok(events)
    }
}

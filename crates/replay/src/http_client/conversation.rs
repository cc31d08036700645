//! Sends the messages of a two-way stream in production's turns, so that a service which withholds its answers shows.

use std::cell::Cell;
use std::time::Duration;

use bytes::Bytes;
use shadowtee_capture::Turn;
use shadowtee_grpc::list_message_ends;
use shadowtee_verdict::Side;
use tokio::time::sleep;

/// How long a turn waits for its answers, on the service's clock.
const TURN_TIMEOUT: Duration = Duration::from_secs(3);
/// The control counts as stalled after this long. The candidate's stall is then no difference, so one that is only
/// slightly slower never differs.
const MAX_CONTROL_WAIT: Duration = Duration::from_secs(1);
const POLL_INTERVAL: Duration = Duration::from_millis(1);

/// The state of one stream in progress.
pub(crate) struct Conversation {
    /// Reads the service's monotonic clock.
    read_clock: Box<dyn Fn() -> Duration>,
    /// How often a part has been sent or received.
    event_count: Cell<u64>,
    response_count: Cell<usize>,
    /// When the current turn times out.
    due_at: Cell<Option<Duration>>,
    /// The longest time for which a turn has waited.
    longest_wait: Cell<Duration>,
    side: Side,
}

impl Conversation {
    pub fn new(side: Side, read_clock: impl Fn() -> Duration + 'static) -> Self {
        Self {
            read_clock: Box::new(read_clock),
            event_count: Cell::default(),
            response_count: Cell::default(),
            due_at: Cell::default(),
            longest_wait: Cell::default(),
            side,
        }
    }

    pub(super) fn has_stalled(&self) -> bool {
        let limit = if self.side == Side::Control { MAX_CONTROL_WAIT } else { TURN_TIMEOUT };
        self.longest_wait.get() >= limit
    }

    /// Returns the time on the service's clock until the current turn times out.
    pub fn find_timeout(&self) -> Option<Duration> {
        Some(self.due_at.get()?.saturating_sub((self.read_clock)()))
    }

    /// Gives the connection the time to deliver what is in transit. Returns false if anything was.
    pub async fn check_quiescence(&self) -> bool {
        let event_count = self.event_count.get();
        // The connection's task and `send_turns` each need a turn of the runtime.
        for _ in 0..2 {
            sleep(POLL_INTERVAL).await;
        }
        self.event_count.get() == event_count
            && self.find_timeout().is_none_or(|timeout| !timeout.is_zero())
    }

    /// Records a part of the response, which completes `message_count` messages.
    pub(super) fn record_part(&self, message_count: usize) {
        self.event_count.update(|count| count + 1);
        self.response_count.update(|count| count + message_count);
    }

    /// Calls `send` with the messages of `body`. After a turn that has timed out, the rest follows at once.
    pub(super) async fn send_turns(
        &self,
        body: &Bytes,
        turns: &[Turn],
        mut send: impl FnMut(Bytes),
    ) {
        let (ends, mut start) = (Vec::from_iter([0].into_iter().chain(list_message_ends(body))), 0);
        for turn in turns {
            let end = ends.get(turn.request_count).map_or(body.len(), |&end| end.max(start));
            send(body.slice(std::mem::replace(&mut start, end)..end));
            self.record_part(0);
            let started_at = (self.read_clock)();
            self.due_at.set(Some(started_at + TURN_TIMEOUT));
            while self.response_count.get() < turn.response_count
                && self.longest_wait.get() < TURN_TIMEOUT
            {
                sleep(POLL_INTERVAL).await;
                self.longest_wait
                    .update(|it| it.max((self.read_clock)().saturating_sub(started_at)));
            }
        }
        send(body.slice(start..));
        self.record_part(0);
        self.due_at.take();
    }
}

//! The worker's end of the connection to the server.

use std::io;
use std::os::unix::net::UnixStream;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use shadowtee_capture::{CallContext, CaptureId, Outcome, Request};
use shadowtee_kafka::Message;

use crate::channel::{Inbox, Receiver, Sender, open_channel};
use crate::protocol::{Reply, ServerMessage, WireContext};
use crate::{Email, Refusal, RefusalReason, UndeclaredNames};

/// Something that a sandboxed process tried. The event is written to the worker's socket before the
/// process gets any answer.
#[derive(Debug)]
pub enum InterceptorEvent {
    /// A call to a declared origin, which waits for an answer.
    Call(PendingCall),
    /// A call that a stub answered.
    Stubbed {
        /// The call as it was sent.
        request: Request,
        /// The request that caused the call, if the call carried one in its baggage.
        context: Option<CallContext>,
    },
    /// A call that the telemetry stub with this URL answered.
    TelemetrySent(String),
    /// A client stayed connected after a partial response that production's client had closed, and so
    /// may be waiting for the rest of the body.
    BodyAwaited {
        /// As given to [`Responder::answer`].
        recording_id: CaptureId,
        /// The request that caused the call, if the call carried one in its baggage.
        context: Option<CallContext>,
    },
    /// A client was still waiting at the end of a recorded timeout's stall.
    TimeoutUnexpired {
        /// As given to [`Responder::answer`].
        recording_id: CaptureId,
        /// The request that caused the call, if the call carried one in its baggage.
        context: Option<CallContext>,
    },
    /// An attempt that was refused.
    Refused(Refusal),
    /// The destination of a packet that the kernel has just refused. The kernel's counters include it.
    /// The process does not wait for this event, and gets none for a flood of packets.
    PacketRefused(String),
    /// A client has opened a connection to a Kafka cluster.
    KafkaConnected,
    /// Kafka messages that have become visible, in order.
    Published {
        /// The name in `egress.kafka`.
        cluster: String,
        /// The messages of one request or transaction.
        messages: Vec<Message>,
    },
    /// An email that the SMTP sink has accepted.
    EmailSent(Email),
}

/// A call that waits for an answer.
#[derive(Debug)]
pub struct PendingCall {
    /// The call as it was sent, without shadowtee's baggage member, as the recorder stores calls.
    pub request: Request,
    /// The request that caused the call, if the call carried one in its baggage.
    pub context: Option<CallContext>,
    /// Whether `request` is the start of a gRPC or Connect stream that the client has not ended. Refuse
    /// it with [`RefusalReason::UnsupportedProtocol`] unless it is a two-way stream. Whatever the answer,
    /// the whole request follows as another event.
    pub is_open: bool,
    /// Answers the call.
    pub responder: Responder,
}

/// Answers one call. Dropping it refuses the call with [`RefusalReason::NoRecording`].
pub struct Responder {
    call_id: u64,
    replies: Option<Arc<Replies>>,
    head_delay: Duration,
    body_duration: Duration,
}

impl Responder {
    /// Makes the server hold the answer of [`Self::answer`] for `head_delay` on its own clock, during
    /// which the sandbox can be idle.
    pub fn set_head_delay(&mut self, head_delay: Duration) {
        self.head_delay = head_delay;
    }

    /// Makes [`Self::answer`] spread the body of a complete response over `body_duration`, with its recorded pause
    /// if that is no longer.
    pub fn set_body_duration(&mut self, body_duration: Duration) {
        self.body_duration = body_duration;
    }

    /// Reproduces `outcome`. A response is sent at once, and a reset or failed connection closes
    /// the connection. A timeout stalls the call until the client cancels it, or for
    /// `recorded_latency` plus a margin. A partial response is sent at once, and then fails likewise.
    pub fn answer(
        mut self,
        recording_id: CaptureId,
        outcome: &Outcome,
        recorded_latency: Duration,
    ) {
        self.send_reply(Reply::Recorded {
            recording_id,
            outcome,
            latency: recorded_latency,
            head_delay: self.head_delay,
            body_duration: self.body_duration,
        });
    }

    /// Responds with status 501 and an explanation of `reason`.
    pub fn refuse(mut self, reason: RefusalReason) {
        self.send_reply(Reply::Refused(reason));
    }

    fn send_reply(&mut self, reply: Reply<&Outcome>) {
        if let Some(replies) = self.replies.take() {
            replies.sender.send(&(self.call_id, reply));
            replies.unanswered_count.fetch_sub(1, Ordering::SeqCst);
        }
    }
}

impl Drop for Responder {
    fn drop(&mut self) {
        self.send_reply(Reply::Refused(RefusalReason::NoRecording));
    }
}

impl std::fmt::Debug for Responder {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_tuple("Responder").field(&self.call_id).finish()
    }
}

struct Replies {
    sender: Arc<Sender>,
    unanswered_count: AtomicUsize,
}

/// The events and answers that are on their way between the server and the worker.
#[derive(Clone)]
pub struct EventBacklog {
    inbox: Weak<Inbox>,
    replies: Arc<Replies>,
}

impl EventBacklog {
    /// Whether every event has been handled and every answer has been sent, or the
    /// [`InterceptorEvents`] has been dropped.
    pub fn is_empty(&self) -> bool {
        // The checks follow a call's path, so a call that advances meanwhile is still seen.
        self.inbox.upgrade().is_none_or(|inbox| {
            inbox.is_empty()
                && self.replies.unanswered_count.load(Ordering::SeqCst) == 0
                && self.replies.sender.is_flushed()
        })
    }
}

/// The events of one sandbox, in order.
///
/// Calls stall while nothing polls it. Once it is dropped, the server refuses every call that no
/// stub answers.
pub struct InterceptorEvents {
    replies: Arc<Replies>,
    receiver: Receiver<ServerMessage>,
    undeclared_names: Arc<Mutex<UndeclaredNames>>,
}

impl InterceptorEvents {
    /// Wraps the worker's end of the server's socket. `undeclared_names` receives the hostnames
    /// that the server resolves.
    pub fn new(
        stream: UnixStream,
        undeclared_names: Arc<Mutex<UndeclaredNames>>,
    ) -> io::Result<Self> {
        let (sender, receiver) = open_channel(stream)?;
        let replies = Arc::new(Replies { sender, unanswered_count: AtomicUsize::new(0) });
        Ok(Self { replies, receiver, undeclared_names })
    }

    /// Returns a view of the unhandled events and unanswered calls.
    pub fn get_backlog(&self) -> EventBacklog {
        EventBacklog { inbox: Arc::downgrade(&self.receiver.inbox), replies: self.replies.clone() }
    }

    /// Returns the next event, or `None` if the server has ended. Cancel safe.
    pub async fn receive(&mut self) -> Option<InterceptorEvent> {
        let to_context =
            |context: WireContext| context.map(|(parent, slot)| CallContext { parent, slot });
        loop {
            return Some(match self.receiver.receive().await? {
                ServerMessage::Call { call_id, request, context, is_open } => {
                    self.replies.unanswered_count.fetch_add(1, Ordering::SeqCst);
                    let responder = Responder {
                        call_id,
                        replies: Some(self.replies.clone()),
                        head_delay: Duration::ZERO,
                        body_duration: Duration::ZERO,
                    };
                    let context = to_context(context);
                    InterceptorEvent::Call(PendingCall { request, context, is_open, responder })
                }
                ServerMessage::Stubbed { request, context } => {
                    InterceptorEvent::Stubbed { request, context: to_context(context) }
                }
                ServerMessage::Refused { destination, reason, call } => {
                    let (request, context) = call.unzip();
                    let context = to_context(context.flatten());
                    InterceptorEvent::Refused(Refusal { destination, reason, context, request })
                }
                ServerMessage::BodyAwaited { recording_id, context } => {
                    InterceptorEvent::BodyAwaited { recording_id, context: to_context(context) }
                }
                ServerMessage::TimeoutUnexpired { recording_id, context } => {
                    InterceptorEvent::TimeoutUnexpired {
                        recording_id,
                        context: to_context(context),
                    }
                }
                ServerMessage::PacketRefused(destination) => {
                    InterceptorEvent::PacketRefused(destination)
                }
                ServerMessage::TelemetrySent(url) => InterceptorEvent::TelemetrySent(url),
                ServerMessage::KafkaConnected => InterceptorEvent::KafkaConnected,
                ServerMessage::Published { cluster, messages } => {
                    InterceptorEvent::Published { cluster, messages }
                }
                ServerMessage::EmailSent(email) => InterceptorEvent::EmailSent(email),
                ServerMessage::NameAssigned(name) => {
                    self.undeclared_names.lock().assign_address(name);
                    continue;
                }
            });
        }
    }
}

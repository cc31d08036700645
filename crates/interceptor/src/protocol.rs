//! The messages between the server and the worker. Both run the same binary, so there is no version.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shadowtee_capture::{CallContext, CaptureId, Outcome, Request, Slot, define_reasons};
use shadowtee_config::Endpoint;
use shadowtee_kafka::Message;

define_reasons! {
    /// Why a call or a connection got no recorded answer.
    RefusalReason {
        /// The destination is not in `egress.origins`.
        UndeclaredDestination = "undeclared_destination",
        /// Production made no corresponding call, and no stub matches.
        NoRecording = "no_recording",
        /// The client rejected the sandbox's certificate; add its CA bundle to `egress.ca_bundle_paths`.
        TlsHandshakeFailed = "tls_handshake_failed",
        /// Only whole HTTP/1.1 and HTTP/2 requests and the two-way streams in `descriptor_sets` are answered, not WebSocket; run other servers as `[egress.service.NAME]`.
        UnsupportedProtocol = "unsupported_protocol",
        /// The request body exceeds 64 MiB, or the bodies in flight exceed 256 MiB.
        BodyTooLarge = "body_too_large",
        /// The Kafka request is malformed, or needs an API, a version or a SASL mechanism that the sink lacks; it has PLAIN and OAUTHBEARER.
        InvalidKafkaRequest = "invalid_kafka_request",
        /// The Kafka request exceeds 16 MiB, or its decompressed messages or the open transactions exceed 64 MiB.
        KafkaRequestTooLarge = "kafka_request_too_large",
        /// The SMTP sink got an unknown command or a line over 16 KiB; if the client starts with TLS, add the port to `implicit_tls_ports`.
        InvalidSmtpCommand = "invalid_smtp_command",
        /// The email exceeds 32 MiB, or the bodies in flight exceed 256 MiB.
        EmailTooLarge = "email_too_large",
    }
}

/// An email that the SMTP sink has accepted.
#[derive(Debug, Serialize, Deserialize)]
pub struct Email {
    /// The name in `egress.smtp`.
    pub server_name: String,
    /// The address of `MAIL FROM`.
    pub sender: String,
    /// The addresses of `RCPT TO`.
    pub recipients: Vec<String>,
    /// Whether the connection had TLS.
    pub is_encrypted: bool,
    /// A hash of the user and the secret, if the client completed `AUTH`. The mechanism does not change it.
    pub credential_hash: Option<u64>,
    /// The parameters of `MAIL` as `NAME=VALUE`, and those of `RCPT` after their address. Those of the encoding are omitted.
    pub parameters: Vec<String>,
    /// The headers and the body.
    pub content: Bytes,
}

/// A call, connection or lookup that the server refused without asking the worker.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Refusal {
    /// `HOST:PORT`, or the hostname of a DNS lookup. The sandboxed process chose it.
    pub destination: String,
    /// The cause.
    pub reason: RefusalReason,
    /// The request that caused the call, if the call carried one in its baggage.
    pub context: Option<CallContext>,
    /// The call, if it was HTTP.
    pub request: Option<Request>,
}

/// Returns `HOST:PORT` for TCP and `HOST:PORT/udp` for UDP.
pub fn format_packet_destination(endpoint: &Endpoint, is_udp: bool) -> String {
    format!("{endpoint}{}", if is_udp { "/udp" } else { "" })
}

pub(crate) type WireContext = Option<(CaptureId, Slot)>;

#[derive(Serialize, Deserialize)]
pub(crate) enum ServerMessage {
    Call { call_id: u64, request: Request, context: WireContext, is_open: bool },
    Stubbed { request: Request, context: WireContext },
    TelemetrySent(String),
    Refused { destination: String, reason: RefusalReason, call: Option<(Request, WireContext)> },
    BodyAwaited { recording_id: CaptureId, context: WireContext },
    TimeoutUnexpired { recording_id: CaptureId, context: WireContext },
    PacketRefused(String),
    NameAssigned(String),
    KafkaConnected,
    Published { cluster: String, messages: Vec<Message> },
    EmailSent(Email),
}

/// `O` is a reference when encoding and an [`Outcome`] when decoding.
#[derive(Serialize, Deserialize)]
pub(crate) enum Reply<O = Outcome> {
    Recorded {
        recording_id: CaptureId,
        outcome: O,
        latency: Duration,
        head_delay: Duration,
        body_duration: Duration,
    },
    Refused(RefusalReason),
}

impl Reply {
    /// Whether it is a recorded response with a body.
    pub(crate) fn has_messages(&self) -> bool {
        let Self::Recorded { outcome, .. } = self else { return false };
        outcome.received_response().is_some_and(|response| !response.body.is_empty())
    }
}

//! The media-type table.

use crate::BodyCodec;
use crate::message_pack::MessagePack;
use crate::protobuf::Protobuf;

/// The syntax of a body.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Format {
    /// One JSON value.
    Json,
    /// One JSON value on each line.
    JsonLines,
    /// `application/x-www-form-urlencoded`.
    Form,
    /// Parts between boundary lines.
    Multipart,
    /// An XML document.
    Xml,
    /// Tags and text.
    Html,
    /// Server-sent events.
    EventStream,
    /// A GraphQL document.
    GraphQl,
    /// One MessagePack value.
    MessagePack,
    /// One Protocol Buffers message.
    Protobuf,
    /// Lines of text. Also a body without a media type.
    Text,
    /// Anything else, such as an image.
    Binary,
}

impl Format {
    /// Returns the format of a `Content-Type`.
    #[inline]
    pub fn from_content_type(content_type: &str) -> Self {
        if content_type == "application/json" {
            return Self::Json;
        }
        let media_type = content_type.split(';').next().unwrap_or_default();
        let media_type = media_type.trim().to_ascii_lowercase();
        let (main_type, subtype) = media_type.split_once('/').unwrap_or((&media_type, ""));
        // These put a length before each message. See `RpcFormat`.
        if subtype.starts_with("grpc") || subtype.starts_with("connect+") {
            return Self::Binary;
        }
        let syntax = subtype.rsplit('+').next().unwrap_or(subtype);
        match (main_type, syntax.trim_start_matches("x-")) {
            (_, "json") => Self::Json,
            (_, "ndjson" | "jsonl" | "jsonlines" | "json-lines" | "json-seq") => Self::JsonLines,
            (_, "xml") => Self::Xml,
            (_, "msgpack" | "vnd.msgpack") => Self::MessagePack,
            (_, "protobuf" | "proto" | "vnd.google.protobuf") => Self::Protobuf,
            ("application", "www-form-urlencoded") => Self::Form,
            ("application", json) if json.starts_with("amz-json") => Self::Json,
            ("application", "graphql") => Self::GraphQl,
            ("multipart", _) => Self::Multipart,
            ("text", "html") => Self::Html,
            ("text", "event-stream") => Self::EventStream,
            ("text" | "", _) | ("application", "javascript" | "jwt" | "yaml") => Self::Text,
            _ => Self::Binary,
        }
    }

    /// Returns the codec of a binary format that has fields.
    pub fn get_codec(self) -> Option<&'static dyn BodyCodec> {
        match self {
            Self::MessagePack => Some(&MessagePack),
            Self::Protobuf => Some(&Protobuf),
            _ => None,
        }
    }
}

/// How a call frames its messages, and where it has its status.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RpcProtocol {
    /// gRPC over HTTP/2. The status is in the trailers.
    Grpc,
    /// gRPC-Web. The trailers are the last frame of the body.
    GrpcWeb,
    /// gRPC-Web with a body in base64.
    GrpcWebText,
    /// A Connect stream. The last frame is JSON with the status.
    ConnectStream,
}

/// The syntax of a body that puts a length before each message.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RpcFormat {
    /// The framing.
    pub protocol: RpcProtocol,
    /// [`Format::Protobuf`], [`Format::Json`], or [`Format::Binary`] for any other messages.
    pub message_format: Format,
}

impl RpcFormat {
    /// Returns the format of a `Content-Type` of gRPC, gRPC-Web or a Connect stream.
    #[inline]
    pub fn from_content_type(content_type: &[u8]) -> Option<Self> {
        let (main_type, rest) = content_type.split_at_checked("application/".len())?;
        if !matches!(rest, [b'g' | b'G' | b'c' | b'C', ..])
            || !main_type.eq_ignore_ascii_case(b"application/")
        {
            return None;
        }
        let mut parts =
            rest.split(|&byte| byte == b';').next()?.trim_ascii().splitn(2, |&byte| byte == b'+');
        let (name, suffix) = (parts.next()?, parts.next().unwrap_or(b"proto"));
        let protocols = [
            ("grpc", RpcProtocol::Grpc),
            ("grpc-web", RpcProtocol::GrpcWeb),
            ("grpc-web-text", RpcProtocol::GrpcWebText),
            ("connect", RpcProtocol::ConnectStream),
        ];
        let (_, protocol) =
            protocols.into_iter().find(|(known, _)| name.eq_ignore_ascii_case(known.as_bytes()))?;
        let message_format = match suffix {
            _ if suffix.eq_ignore_ascii_case(b"proto") => Format::Protobuf,
            _ if suffix.eq_ignore_ascii_case(b"json") => Format::Json,
            _ => Format::Binary,
        };
        Some(Self { protocol, message_format })
    }
}

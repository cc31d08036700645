//! From the wire to the decoded form.

use std::borrow::Cow;

use jiter::Jiter;
use prost_reflect::prost::Message;
use shadowtee_capture::{Headers, Request, Response};
use shadowtee_codec::{CodecError, Format, RpcProtocol};

use super::frames::{COMPRESSED_FLAG, decode_text, get_end_flag, take_frame};
use super::metadata::{
    MAX_METADATA_BYTES, METADATA_SIZE_ERROR, decode_fields, parse_trailer_lines, push_trailer,
};
use super::status::{
    ConnectEnd, ConnectError, DETAILS_FIELD, INVALID_STATUS_FIELD, MESSAGE_FIELD, STATUS_FIELD,
    Status,
};
use super::{BodyFormat, Call, UNKNOWN_PAYLOAD};
use crate::schema::{ANY_TYPE, ValueType};
use crate::{Document, Result};

/// Each compressed message needs a decoder of its own.
const MAX_MESSAGE_COUNT: usize = 1 << 16;
const MAX_DECOMPRESSED_BYTES: usize = 32 << 20;

/// A request or a response in the form in which it is masked, stored and compared.
#[derive(Debug, Default)]
pub struct DecodedMessage {
    /// For a response, the HTTP status that corresponds to its `grpc-status`.
    pub status: u16,
    /// The initial metadata.
    pub headers: Headers,
    /// One message, or an array of those of a stream. Empty if a unary call has none.
    pub body: Document,
    /// The code and the message of the status, and the trailing metadata.
    pub trailers: Headers,
    /// The details of the status as an array, or empty.
    pub details: Document,
    /// The compression of the body or of any of its messages, or empty.
    pub compression: String,
}

impl DecodedMessage {
    /// Returns the response, with the details as its last trailer.
    pub fn into_response(mut self) -> Response {
        if !self.details.json.is_empty() {
            self.trailers.push(DETAILS_FIELD, self.details.json.as_bytes());
        }
        let Self { status, headers, body, trailers, .. } = self;
        Response { status, headers, body: body.json.into(), trailers }
    }
}

impl Call {
    /// Decodes `request`. Returns `None` if its body is not converted. If `is_truncated`, an
    /// incomplete last frame is omitted.
    pub fn decode_request(
        &self,
        request: &Request,
        is_truncated: bool,
    ) -> Result<Option<DecodedMessage>> {
        let Some(format) = self.get_request_format(&request.headers) else { return Ok(None) };
        let mut decoded = DecodedMessage::default();
        decode_fields(request.headers.iter(), &mut decoded.headers)?;
        match self.decode_body(
            format,
            &request.headers,
            &request.body,
            is_truncated,
            &mut decoded,
        )? {
            Some(_) => Err(CodecError::Invalid("status frame in a request")),
            None => Ok(Some(decoded)),
        }
    }

    /// Decodes the request's message `json`, which a `GET` request has in its query string.
    pub fn decode_json_request(&self, json: &str) -> Result<Document> {
        let payload = self.method.map_or(UNKNOWN_PAYLOAD, |method| method.request);
        let format = BodyFormat { protocol: None, message_format: Format::Json, payload };
        let mut document = Document::default();
        document.is_verbatim = true;
        self.decode_message(format, json.as_bytes(), &mut document).map(|()| document)
    }

    /// Like [`Self::decode_request`], for the call's `response`.
    pub fn decode_response(
        &self,
        response: &Response,
        is_truncated: bool,
    ) -> Result<Option<DecodedMessage>> {
        let Some(format) = self.get_response_format(&response.headers) else { return Ok(None) };
        let mut decoded = DecodedMessage { status: response.status, ..DecodedMessage::default() };
        // A response without messages may have only one block of fields, which are its trailers.
        let is_trailers_only = response.headers.get(STATUS_FIELD).is_some();
        let is_header = |field: &(&str, &[u8])| !is_trailers_only || field.0 == "content-type";
        decode_fields(response.headers.iter().filter(is_header), &mut decoded.headers)?;
        let moved_fields = response.headers.iter().filter(|field| !is_header(field));
        let mut trailers = Headers::from_iter(moved_fields.chain(response.trailers.iter()));
        let end = self.decode_body(
            format,
            &response.headers,
            &response.body,
            is_truncated,
            &mut decoded,
        )?;
        let status = match (format.protocol, end) {
            (Some(RpcProtocol::ConnectStream), Some(content)) => {
                Some(parse_connect_end(&content, &mut trailers)?)
            }
            (Some(_), end) => {
                parse_trailer_lines(&end.unwrap_or_default(), &mut trailers)?;
                Status::from_fields(&trailers)?
            }
            (None, _) if response.status == 200 => (!is_truncated).then(Status::default),
            (None, _) => {
                let error = serde_json::from_str(&std::mem::take(&mut decoded.body).json);
                // With another code, a client goes by the HTTP status.
                let is_known = |error: &ConnectError| error.find_code().is_some();
                let Some(error) = error.ok().filter(is_known) else { return Ok(None) };
                Some(Status::from_connect_error(error)?)
            }
        };
        if let Some(status) = status {
            self.write_status(&status, &mut decoded)?;
            if format.protocol.is_some() && response.status != 200 {
                decoded.status = response.status;
                decoded.headers.push(INVALID_STATUS_FIELD, b"");
            }
        }
        decode_fields(trailers.iter(), &mut decoded.trailers)?;
        Ok(Some(decoded))
    }

    fn write_status(&self, status: &Status, decoded: &mut DecodedMessage) -> Result<()> {
        decoded.status = status.get_http_status();
        decoded.trailers.push(STATUS_FIELD, status.code.to_string().as_bytes());
        // Some servers describe success as `OK`, and no client shows that.
        if status.code != 0 && !status.message.is_empty() {
            decoded.trailers.push(MESSAGE_FIELD, status.message.as_bytes());
        }
        for (index, detail) in status.details.iter().enumerate() {
            decoded.details.json.push(if index == 0 { '[' } else { ',' });
            self.schema.decode_message(ANY_TYPE, &detail.encode_to_vec(), &mut decoded.details)?;
        }
        decoded.details.json.extend((!status.details.is_empty()).then_some(']'));
        Ok(())
    }

    /// Writes the messages of `body` to `decoded`, and returns the content of its status frame.
    fn decode_body(
        &self,
        format: BodyFormat,
        headers: &Headers,
        body: &[u8],
        is_truncated: bool,
        decoded: &mut DecodedMessage,
    ) -> Result<Option<Vec<u8>>> {
        decoded.body.is_verbatim = format.message_format == Format::Json;
        let codings = join_values(headers, "content-encoding");
        let body = match codings.is_empty() {
            true => Cow::Borrowed(body),
            false if is_truncated => (self.decompress)(body, &codings).unwrap_or_default().into(),
            false => (self.decompress)(body, &codings)?.into(),
        };
        decoded.compression = codings;
        decoded.body.json.reserve(2 * body.len() + 2);
        let (protocol, body) = match format.protocol {
            None if is_truncated || (decoded.body.is_verbatim && body.is_empty()) => {
                return Ok(None);
            }
            None => return self.decode_message(format, &body, &mut decoded.body).map(|()| None),
            Some(protocol @ RpcProtocol::GrpcWebText) => {
                (protocol, decode_text(&body, is_truncated)?.into())
            }
            Some(protocol) => (protocol, body),
        };
        let is_connect = protocol == RpcProtocol::ConnectStream;
        let coding = join_values(
            headers,
            if is_connect { "connect-content-encoding" } else { "grpc-encoding" },
        );
        let (mut rest, mut end) = (&*body, None);
        let (mut message_count, mut byte_count) = (0, 0);
        decoded.body.json.extend(format.payload.is_stream.then_some('['));
        while end.is_none()
            && let Some((flags, content)) = take_frame(&mut rest)
        {
            let content = match flags & COMPRESSED_FLAG {
                0 => Cow::Borrowed(content),
                _ if coding.is_empty() => return Err(CodecError::Invalid("compressed frame")),
                _ => {
                    decoded.compression.clone_from(&coding);
                    (self.decompress)(content, &coding)?.into()
                }
            };
            byte_count += content.len();
            if byte_count > MAX_DECOMPRESSED_BYTES || message_count == MAX_MESSAGE_COUNT {
                return Err(CodecError::OverLimit("65,536 messages or 32 MiB in one stream"));
            }
            match flags & !COMPRESSED_FLAG {
                0 if message_count > 0 && !format.payload.is_stream => {
                    return Err(CodecError::Invalid("second message in a unary call"));
                }
                0 => {
                    decoded.body.json.extend((message_count > 0).then_some(','));
                    self.decode_message(format, &content, &mut decoded.body)?;
                    message_count += 1;
                }
                _ if content.len() > MAX_METADATA_BYTES => return Err(METADATA_SIZE_ERROR),
                flags if flags == get_end_flag(protocol) => end = Some(content.into_owned()),
                _ => return Err(CodecError::Invalid("frame flags")),
            }
        }
        decoded.body.json.extend(format.payload.is_stream.then_some(']'));
        match rest.is_empty() || is_truncated {
            true => Ok(end),
            false => Err(CodecError::Invalid("last frame")),
        }
    }

    fn decode_message(&self, format: BodyFormat, bytes: &[u8], body: &mut Document) -> Result<()> {
        match format.message_format {
            Format::Protobuf => self.schema.decode_message(format.payload.type_index, bytes, body),
            Format::Json => {
                const SYNTAX_ERROR: CodecError = CodecError::Invalid("JSON message");
                let (mut json, mut offsets) = (Jiter::new(bytes), Vec::new());
                let result = match self.method {
                    Some(_) => {
                        let root = self
                            .schema
                            .get_object_type(ValueType::Message(format.payload.type_index));
                        self.schema.find_json_maps(root, 0, &mut json, &mut offsets)
                    }
                    None => json.next_skip().map_err(Into::into),
                };
                result.ok().and(json.finish().ok()).ok_or(SYNTAX_ERROR)?;
                body.map_offsets.extend(offsets.iter().map(|offset| body.json.len() + offset));
                body.json.push_str(str::from_utf8(bytes).map_err(|_| SYNTAX_ERROR)?);
                Ok(())
            }
            _ => Err(CodecError::Invalid("message format, which must be proto or json")),
        }
    }
}

fn join_values(headers: &Headers, name: &str) -> String {
    let values = headers.iter().filter(|field| field.0 == name);
    Vec::from_iter(values.map(|field| String::from_utf8_lossy(field.1))).join(",")
}

/// Returns the status in the last frame of a Connect stream, and appends its metadata to `trailers`.
fn parse_connect_end(content: &[u8], trailers: &mut Headers) -> Result<Status> {
    let ConnectEnd { error, metadata } = serde_json::from_slice(content)
        .map_err(|_| CodecError::Invalid("end of a Connect stream"))?;
    for (name, values) in &metadata {
        values.iter().try_for_each(|it| push_trailer(name.as_bytes(), it.as_bytes(), trailers))?;
    }
    error.map_or(Ok(Status::default()), Status::from_connect_error)
}

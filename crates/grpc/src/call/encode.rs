//! From the decoded form to the wire.

use std::collections::BTreeMap;

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use bytes::Bytes;
use jiter::Jiter;
use prost_reflect::prost::Message;
use prost_reflect::prost_types::Any;
use shadowtee_capture::{Headers, Request, Response};
use shadowtee_codec::json::{STRUCTURE_ERROR, visit_elements};
use shadowtee_codec::{Format, RpcProtocol};

use super::frames::{get_end_flag, write_frame};
use super::metadata::encode_fields;
use super::status::{ConnectEnd, DETAILS_FIELD, INVALID_STATUS_FIELD, Status};
use super::{BodyFormat, Call};
use crate::Result;
use crate::schema::ANY_TYPE;

impl Call {
    /// Inverts [`Self::decode_request`].
    pub fn encode_request(&self, request: &Request) -> Result<Request> {
        let mut encoded = request.clone();
        if let Some(format) = self.get_request_format(&request.headers) {
            encoded.headers = Headers::default();
            encode_fields(&request.headers, &mut encoded.headers);
            encoded.body = finish_body(format, self.encode_body(format, &request.body)?);
        }
        Ok(encoded)
    }

    /// Inverts [`Self::decode_response`].
    pub fn encode_response(&self, response: &Response) -> Result<Response> {
        let status = self.read_status(&response.trailers)?;
        // An error of a unary call that is not Connect's was not converted.
        let format = self.get_response_format(&response.headers).filter(|format| {
            format.protocol.is_some() || status.is_some() || response.status == 200
        });
        let Some(format) = format else { return Ok(response.clone()) };
        let (mut headers, mut trailers) = (Headers::default(), Headers::default());
        let wire_fields = response.headers.iter().filter(|field| field.0 != INVALID_STATUS_FIELD);
        encode_fields(&wire_fields.collect(), &mut headers);
        encode_fields(&response.trailers, &mut trailers);
        let mut body = self.encode_body(format, &response.body)?;
        let has_derived_status = status.is_some()
            && format.protocol.is_some()
            && response.headers.get(INVALID_STATUS_FIELD).is_none();
        match (format.protocol, status) {
            (_, None) => {}
            (None, Some(status)) => {
                body.extend(status.into_connect_error().iter().flat_map(to_json))
            }
            (Some(RpcProtocol::Grpc), Some(status)) => {
                // A client retries only a call that has had no initial metadata.
                let is_trailers_only = body.is_empty()
                    && !response.has_separate_status()
                    && headers.iter().filter(|field| !field.0.starts_with(':')).count() == 1;
                if is_trailers_only {
                    let fields = std::mem::take(&mut trailers);
                    fields.iter().for_each(|(name, value)| headers.push(name, value));
                }
                status.write_fields(if is_trailers_only { &mut headers } else { &mut trailers });
            }
            (Some(protocol), Some(status)) => {
                let content = encode_end(protocol, status, std::mem::take(&mut trailers));
                write_frame(get_end_flag(protocol), &mut body, |body| {
                    body.extend(content);
                    Ok(())
                })?;
            }
        }
        let status = if has_derived_status { 200 } else { response.status };
        Ok(Response { status, headers, body: finish_body(format, body), trailers })
    }

    fn read_status(&self, trailers: &Headers) -> Result<Option<Status>> {
        let Some(mut status) = Status::from_decoded_fields(trailers) else { return Ok(None) };
        // A redacted trailer has no details.
        if let Some(details @ [b'[', ..]) = trailers.get(DETAILS_FIELD) {
            visit_elements(&mut Jiter::new(details), |json| {
                let mut encoded = Vec::new();
                self.schema.encode_message(ANY_TYPE, json, &mut encoded)?;
                status.details.push(Any::decode(&*encoded).map_err(|_| STRUCTURE_ERROR)?);
                Ok(())
            })?;
        }
        Ok(Some(status))
    }

    pub(super) fn encode_body(&self, format: BodyFormat, body: &[u8]) -> Result<Vec<u8>> {
        let (mut json, mut output) = (Jiter::new(body), Vec::with_capacity(body.len() + 8));
        let mut write_message = |json: &mut Jiter| {
            let mut write_content = |output: &mut Vec<u8>| {
                if format.message_format == Format::Protobuf {
                    return self.schema.encode_message(format.payload.type_index, json, output);
                }
                let start = json.current_index();
                json.next_skip()?;
                output.extend_from_slice(json.slice_to_current(start));
                Ok(())
            };
            match format.protocol {
                Some(_) => write_frame(0, &mut output, write_content),
                None => write_content(&mut output),
            }
        };
        match body {
            [] => {}
            _ if format.payload.is_stream => visit_elements(&mut json, write_message)?,
            _ => write_message(&mut json)?,
        }
        json.finish()?;
        Ok(output)
    }
}

fn finish_body(format: BodyFormat, body: Vec<u8>) -> Bytes {
    match format.protocol {
        Some(RpcProtocol::GrpcWebText) => STANDARD.encode(body).into(),
        _ => body.into(),
    }
}

fn to_json(value: &impl serde::Serialize) -> Vec<u8> {
    serde_json::to_vec(value).expect("every key is a string")
}

/// Returns the content of the last frame of gRPC-Web or of a Connect stream.
fn encode_end(protocol: RpcProtocol, status: Status, mut trailers: Headers) -> Vec<u8> {
    if protocol == RpcProtocol::ConnectStream {
        let mut metadata = BTreeMap::<_, Vec<_>>::new();
        for (name, value) in trailers.iter() {
            metadata.entry(name.into()).or_default().push(String::from_utf8_lossy(value).into());
        }
        return to_json(&ConnectEnd { error: status.into_connect_error(), metadata });
    }
    status.write_fields(&mut trailers);
    let lines = trailers.iter().map(|(name, value)| [name.as_bytes(), b": ", value, b"\r\n"]);
    Vec::from_iter(lines.flatten()).concat()
}

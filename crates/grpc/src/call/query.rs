//! The binary message that a unary Connect call over `GET` has in its query string.

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use shadowtee_capture::Request;
use shadowtee_codec::{CodecError, Format};

use super::{BodyFormat, Call, UNKNOWN_PAYLOAD};
use crate::{Document, Result};

pub(super) fn has_binary_message(request: &Request) -> bool {
    let pairs = || request.query().unwrap_or_default().split('&');
    let is_compressed =
        |pair: &str| pair.strip_prefix("compression=").is_some_and(|it| it != "identity");
    ["encoding=proto", "base64=1"].iter().all(|expected| pairs().any(|pair| pair == *expected))
        && !pairs().any(is_compressed)
}

impl Call {
    /// Whether the query parameter `message` is uncompressed Protocol Buffers in Base64.
    pub fn has_binary_query(&self) -> bool {
        self.has_binary_query
    }

    fn get_query_format(&self) -> BodyFormat {
        let payload = self.method.map_or(UNKNOWN_PAYLOAD, |method| method.request);
        BodyFormat { protocol: None, message_format: Format::Protobuf, payload }
    }

    /// Decodes `value`, which is that parameter with or without padding.
    pub fn decode_binary_query(&self, value: &str) -> Result<Document> {
        let bytes = URL_SAFE_NO_PAD.decode(value.trim_end_matches('='));
        let bytes = bytes.map_err(|_| CodecError::Invalid("Base64 of the query's message"))?;
        let (type_index, mut document) =
            (self.get_query_format().payload.type_index, Document::default());
        self.schema.decode_message(type_index, &bytes, &mut document).map(|()| document)
    }

    /// Inverts [`Self::decode_binary_query`].
    pub fn encode_binary_query(&self, json: &str) -> Result<String> {
        Ok(URL_SAFE_NO_PAD.encode(self.encode_body(self.get_query_format(), json.as_bytes())?))
    }
}

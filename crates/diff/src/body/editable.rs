//! A body in the form in which identifiers are found and replaced.

use bytes::Bytes;
use shadowtee_capture::Headers;
use shadowtee_codec::BodyCodec;

use super::get_message_format;

/// The body itself, or the JSON of a binary body, whose integers are not digits and whose strings
/// have lengths before them.
pub(crate) struct EditableBody {
    body: Bytes,
    decoded: Option<(&'static dyn BodyCodec, String)>,
}

impl EditableBody {
    pub(crate) fn new(headers: &Headers, body: &Bytes) -> Self {
        let codec = (!body.is_empty()).then(|| get_message_format(headers, body).get_codec());
        let decoded = codec.flatten().and_then(|codec| Some((codec, codec.decode(body).ok()?)));
        Self { body: body.clone(), decoded }
    }

    pub(crate) fn as_bytes(&self) -> &[u8] {
        self.decoded.as_ref().map_or(&self.body, |(_, json)| json.as_bytes())
    }

    /// Returns the body for an `edited` copy of [`Self::as_bytes`].
    pub(crate) fn encode(&self, edited: Vec<u8>) -> Bytes {
        let Some((codec, _)) = self.decoded else { return edited.into() };
        let encoded = codec.encode(&self.body, &String::from_utf8_lossy(&edited));
        encoded.map_or_else(|_| self.body.clone(), Into::into)
    }
}

//! Binary bodies: those that a codec presents as JSON, and images.

use shadowtee_codec::BodyCodec;
use shadowtee_codec::image::{create_stand_in, is_image};

use crate::MaskError;
use crate::error::Result;
use crate::policy::Cursor;
use crate::walker::{Walker, get_constant};

impl<'a> Walker<'a> {
    pub(crate) fn mask_with_codec(
        &mut self,
        cursor: Cursor<'a>,
        codec: &dyn BodyCodec,
        content: &[u8],
    ) -> Result<Vec<u8>> {
        let json = codec.decode(content)?;
        self.count_nested_bytes(json.len())?;
        let mut masked = String::with_capacity(json.len() + 32);
        self.write_json(cursor, &json, &mut masked)?;
        Ok(codec.encode(content, &masked)?)
    }

    /// Returns a stand-in, whatever the action: no detector can inspect pixels. Unless the image is
    /// redacted, a keyed digest in the stand-in keeps different images distinct.
    pub(super) fn mask_image(&mut self, cursor: Cursor<'a>, content: &[u8]) -> Result<Vec<u8>> {
        if !is_image(content) || get_constant(cursor).is_some() && self.is_redacted(cursor) {
            return Err(MaskError::undecodable(
                "the media type is not JSON, JSON Lines, form, multipart, XML, text, MessagePack, \
                 Protocol Buffers or a PNG, JPEG, GIF or WebP image; a `redact` rule on the body \
                 or part replaces it",
            ));
        }
        let mut comment = [b'0'; 16];
        if !self.is_redacted(cursor) {
            let digest = self.tokenizer.compute_hash(&[b"image ", content].concat());
            comment.copy_from_slice(hex::encode(&digest[..8]).as_bytes());
        }
        let stand_in = create_stand_in(content, &comment)?;
        self.count_nested_bytes(stand_in.generated_byte_count)?;
        self.choose_action(cursor, "");
        Ok(stand_in.bytes)
    }
}

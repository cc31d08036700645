//! Erases signatures, and masks the payloads of signed cookies.

use shadowtee_capture::{DropReason, Request};

use super::encoding::Quoting;
use super::payload::Payload;
use super::template::{Field, Parts};
use super::{Carrier, Scheme};
use crate::error::Result;
use crate::policy::Cursor;
use crate::walker::Walker;

/// The start of an erased signature. A keyed digest follows, so that an altered signature still
/// differs from the original.
pub(super) const ERASED_PREFIX: &str = "AAAAAAAAAAAAAAAA";
const DIGEST_BYTES: usize = 5;

impl Scheme {
    /// Splits the signed `value` by the layout. Returns `None` if it has another form.
    pub(super) fn split_value<'t>(&self, value: &'t str) -> Option<Parts<'t>> {
        self.layout.split(value).filter(|parts| {
            !self.layout.has_field(&Field::Timestamp)
                || self.timestamp_encoding.is_valid(parts.timestamp)
        })
    }
}

impl<'a> Walker<'a> {
    fn list_schemes(&self, request: &Request) -> impl Iterator<Item = &'a Scheme> {
        let schemes = self.policy.get_signature_schemes().iter();
        schemes.filter(|scheme| scheme.matches_request(request))
    }

    /// Returns the stored form of the header `name` in the exchange of `request`, if a scheme has
    /// its signature or timestamp there.
    #[inline]
    pub(crate) fn mask_signature_header(
        &self,
        request: &Request,
        name: &str,
        value: &str,
    ) -> Option<String> {
        self.list_schemes(request).find_map(|scheme| match &scheme.carrier {
            Carrier::Header(own_name) if own_name == name => {
                Some(match scheme.split_value(value.trim()) {
                    Some(parts) => {
                        let signature = &self.erase_signature(parts.signature);
                        scheme.layout.join(Parts { signature, ..parts })
                    }
                    None => self.erase_signature(value),
                })
            }
            _ => (scheme.timestamp_header.as_deref() == Some(name)
                && scheme.timestamp_encoding.is_valid(value))
            .then(|| value.into()),
        })
    }

    /// Returns the stored form of the cookie `name` at `cursor`, if a scheme signs it. A value
    /// that does not have the scheme's layout is erased whole.
    pub(crate) fn mask_signed_cookie(
        &mut self,
        request: &Request,
        cursor: Cursor<'a>,
        name: &str,
        raw_value: &str,
    ) -> Result<Option<String>> {
        let is_carrier =
            |scheme: &Scheme| matches!(&scheme.carrier, Carrier::Cookie(own) if own == name);
        let scheme = self
            .list_schemes(request)
            .find(|scheme| is_carrier(scheme) || scheme.signature_cookie.as_deref() == Some(name));
        let Some(scheme) = scheme else { return Ok(None) };
        let masked = match is_carrier(scheme) {
            true => self.mask_cookie_value(scheme, cursor, name, raw_value.trim())?,
            false => None,
        };
        Ok(Some(masked.unwrap_or_else(|| self.erase_signature(raw_value.trim()))))
    }

    fn mask_cookie_value(
        &mut self,
        scheme: &Scheme,
        cursor: Cursor<'a>,
        name: &str,
        raw_value: &str,
    ) -> Result<Option<String>> {
        let Some((quoting, value)) = Quoting::decode(raw_value, scheme.is_percent_encoded) else {
            return Ok(None);
        };
        if value.is_empty() {
            return Ok(Some(raw_value.into()));
        }
        let value = match &scheme.decryption_keys {
            Some(keys) => keys.decrypt_cookie(&value)?.unwrap_or_default().into(),
            None => value,
        };
        let Some(parts) = scheme.split_value(&value) else { return Ok(None) };
        let Some(mut payload) = Payload::decode(parts.payload, scheme.payload_encoding, name)
        else {
            return Ok(None);
        };
        self.count_nested_bytes(payload.content.len())?;
        let mut content = String::new();
        let result = match payload.is_json() {
            true => self.write_json(cursor, &payload.content, &mut content),
            false => self.write_value(cursor, &payload.content, &mut content),
        };
        match result {
            Err(error) if error.reason == DropReason::Undecodable => return Ok(None),
            result => result?,
        }
        payload.content = content;
        let (payload, signature) = (&payload.encode(), &self.erase_signature(parts.signature));
        Ok(Some(quoting.encode(&scheme.layout.join(Parts { payload, signature, ..parts }))))
    }

    /// Returns a text of the length of `signature`, from which not even the key holder recovers it.
    fn erase_signature(&self, signature: &str) -> String {
        let digest = self.tokenizer.compute_hash(&[b"signature ", signature.as_bytes()].concat());
        let digest = hex::encode(&digest[..DIGEST_BYTES]);
        let symbols = ERASED_PREFIX.chars().chain(digest.chars()).chain(std::iter::repeat('A'));
        symbols.take(signature.len()).collect()
    }
}

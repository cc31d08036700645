//! Header fields.

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use encoding_rs::mem::{decode_latin1, encode_latin1_lossy, is_str_latin1};
use shadowtee_capture::{Headers, Request};
use shadowtee_grpc::{MESSAGE_FIELD, is_protocol_field};

use super::body::MaskedBody;
use super::charset::is_mostly_utf8;
use super::percent::{Dialect, write_encoded};
use crate::REDACTED_TEXT;
use crate::budget::count_step;
use crate::error::Result;
use crate::policy::Cursor;
use crate::signature::digest::mask_digests;
use crate::walker::{Walker, get_constant};

const AUTHORIZATION_SCHEMES: &[&str] = &["basic", "bearer", "dpop", "token"];
const KEPT_COOKIE_ATTRIBUTES: &[&str] = &["expires", "max-age", "priority", "samesite"];
const COOKIE_FLAGS: &[&str] = &["httponly", "partitioned", "secure"];

/// What the headers of a message depend on.
#[derive(Clone, Copy)]
pub struct Message<'a, 'm> {
    pub root: Cursor<'a>,
    pub request: &'m Request,
    pub masked_target: &'m str,
    /// `None` if the message has no body, in which case its framing headers stay as they are.
    pub body: Option<&'m MaskedBody>,
    /// The unmasked body, with and without its content coding.
    pub original_bodies: [&'m [u8]; 2],
    /// Whether the fields are the decoded metadata of a gRPC, gRPC-Web or Connect call.
    pub is_rpc: bool,
}

impl<'a> Walker<'a> {
    pub(crate) fn mask_headers(
        &mut self,
        message: Message<'a, '_>,
        headers: &Headers,
    ) -> Result<Headers> {
        let mut masked = Headers::with_capacity(headers.as_bytes().len() + 16);
        let (mut masked_name, mut output) = (String::new(), String::new());
        let parent = self.enter_root(message.root, "header");
        for (name, bytes) in headers.iter() {
            if name == "content-encoding" && message.body.is_some() {
                continue;
            }
            masked_name.clear();
            output.clear();
            let (value, is_latin1) = match str::from_utf8(bytes) {
                Ok(text) => (text.into(), false),
                Err(_) if is_mostly_utf8(bytes) => (String::from_utf8_lossy(bytes), false),
                Err(_) => (decode_latin1(bytes), true),
            };
            self.path.clear();
            self.path.push_str("\0header");
            let (mut field, key_kind) = self.enter_key(parent, name);
            if message.is_rpc && name == MESSAGE_FIELD {
                let step = self.get_step(&parent, name);
                field = parent.apply_step(parent.ignore_wildcard_keep(name, step));
            }
            let is_replaced = !(message.is_rpc && is_protocol_field(name, &value))
                && self.mask_header(message, field, name, &value, &mut output)?;
            let name =
                if self.mask_key(key_kind, name, &mut masked_name)? { &masked_name } else { name };
            match is_latin1 {
                _ if !is_replaced => masked.push(name, bytes),
                true if is_str_latin1(&output) => masked.push(name, &encode_latin1_lossy(&output)),
                _ => masked.push(name, output.as_bytes()),
            }
        }
        Ok(masked)
    }

    fn mask_header(
        &mut self,
        message: Message<'a, '_>,
        field: Cursor<'a>,
        name: &str,
        value: &str,
        output: &mut String,
    ) -> Result<bool> {
        let masked_digests = (message.body)
            .and_then(|body| mask_digests(name, value, message.original_bodies, &body.bytes));
        let is_hashed = masked_digests.is_some();
        count_step(if is_hashed { message.original_bodies[1].len() } else { value.len() })?;
        if let Some(masked) =
            masked_digests.or_else(|| self.mask_signature_header(message.request, name, value))
        {
            output.push_str(&masked);
            return Ok(true);
        }
        let has_rule = field.is_classified();
        match (name, message.body) {
            ("content-length", Some(body)) => output.push_str(&body.bytes.len().to_string()),
            ("content-length" | "content-encoding", _) => {
                return self.mask_text(value, true, output);
            }
            ("content-type", body) => {
                self.write_media_type(value, body.is_some_and(|body| body.is_transcoded), output)?
            }
            ("authorization" | "proxy-authorization", _) => {
                self.write_credentials(field, value, output)?
            }
            _ if has_rule && self.is_redacted(field) => {
                return self.mask_value(field, value, output);
            }
            ("cookie", _) => self.write_cookies(message, value, output)?,
            ("set-cookie", _) => {
                let (cookie, attributes) = value.split_at(value.find(';').unwrap_or(value.len()));
                self.write_cookies(message, cookie, output)?;
                self.write_parameters(attributes, output, |walker, name, value, output| {
                    let is_flag =
                        COOKIE_FLAGS.iter().any(|flag| flag.eq_ignore_ascii_case(value.trim()));
                    match name {
                        "path" => walker.write_cookie_path(message, value, output),
                        "domain" => walker.write_authority(value, output),
                        _ if is_flag => walker.write_text(value, true, output),
                        _ if KEPT_COOKIE_ATTRIBUTES.contains(&name) => {
                            walker.write_protocol_words(value, output)
                        }
                        _ => walker.write_text(value, false, output),
                    }
                })?;
            }
            _ if field.is_kept_by_shared_preset() => {
                self.choose_action(field, value);
                return self.mask_protocol_header(name, value, output);
            }
            _ if has_rule => return self.mask_value(field, value, output),
            ("baggage", _) => self.write_pairs(message, field, value, ',', output)?,
            ("location" | "content-location", _) => self.write_url(value, output)?,
            ("content-disposition", _) => {
                self.write_disposition(value, output, |walker, _, value, output| {
                    walker.write_file_name(value, output)
                })?
            }
            _ => return self.mask_value(field, value, output),
        }
        Ok(true)
    }

    /// A prefix of the request's own path is masked like it, so that the cookie still applies
    /// there. Any other path is masked like a `Location`.
    fn write_cookie_path(
        &mut self,
        message: Message<'a, '_>,
        path: &str,
        output: &mut String,
    ) -> Result<()> {
        let prefix = path.trim_end_matches('/');
        let rest = message.request.path().strip_prefix(prefix);
        if !rest.is_some_and(|rest| rest.is_empty() || rest.starts_with('/')) {
            return self.write_url(path, output);
        }
        let mut segment_ends = message.masked_target.match_indices(['/', '?']);
        let end = segment_ends.nth(prefix.matches('/').count());
        output.push_str(end.map_or(message.masked_target, |end| &message.masked_target[..end.0]));
        output.push_str(&path[prefix.len()..]);
        Ok(())
    }

    fn write_cookies(
        &mut self,
        message: Message<'a, '_>,
        text: &str,
        output: &mut String,
    ) -> Result<()> {
        let parent = self.enter_root(message.root, "cookie");
        self.write_pairs(message, parent, text, ';', output)
    }

    /// Masks a list of `name=value` pairs with percent-encoded values.
    fn write_pairs(
        &mut self,
        message: Message<'a, '_>,
        parent: Cursor<'a>,
        text: &str,
        separator: char,
        output: &mut String,
    ) -> Result<()> {
        for (index, pair) in text.split(separator).enumerate() {
            if index > 0 {
                output.push(separator);
            }
            // In a bare base64 value, `=` is padding.
            let Some((name, value)) = pair.split_once('=').filter(|(_, value)| *value != "=")
            else {
                self.write_text(pair, false, output)?;
                continue;
            };
            let key_kind = self.get_key_kind(parent, name.trim());
            self.write_key(key_kind, name, output)?;
            output.push('=');
            if (separator, name.trim()) == (',', "shadowtee")
                && shadowtee_capture::CallContext::from_baggage(pair.as_bytes()).is_some()
                && !value.contains(';')
            {
                output.push_str(value);
                continue;
            }
            self.descend(|walker| {
                let field = walker.enter_field(parent, name.trim());
                if separator == ';'
                    && let Some(masked) =
                        walker.mask_signed_cookie(message.request, field, name.trim(), value)?
                {
                    output.push_str(&masked);
                    return Ok(());
                }
                write_encoded(value, Dialect::PATH, output, |text, output| {
                    walker.mask_value(field, text, output)
                })
            })?;
        }
        Ok(())
    }

    /// Keeps the scheme. Basic credentials get a masked user name and a redacted password.
    fn write_credentials(
        &mut self,
        field: Cursor<'a>,
        text: &str,
        output: &mut String,
    ) -> Result<()> {
        let is_scheme = |name: &str| {
            AUTHORIZATION_SCHEMES.iter().any(|scheme| scheme.eq_ignore_ascii_case(name))
        };
        let parts = text
            .split_once(' ')
            .filter(|(scheme, _)| is_scheme(scheme) && get_constant(field).is_none());
        let Some((scheme, credentials)) = parts else {
            return self.write_value(field, text, output);
        };
        output.push_str(&text[..=scheme.len()]);
        if !scheme.eq_ignore_ascii_case("basic") {
            return self.write_value(field, credentials, output);
        }
        let decoded = STANDARD.decode(credentials.trim()).unwrap_or_default();
        let decoded = String::from_utf8_lossy(&decoded);
        let mut masked = String::new();
        self.write_value(field, decoded.split(':').next().unwrap_or_default(), &mut masked)?;
        STANDARD.encode_string(format!("{masked}:{REDACTED_TEXT}"), output);
        Ok(())
    }
}

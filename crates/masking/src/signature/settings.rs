//! The schema of `[signature.NAME]`, and its validation into a [`Scheme`].

use std::collections::BTreeMap;
use std::path::Path;

use serde::Deserialize;
use shadowtee_config::{InvalidValue, parse_toml};

use super::encoding::Encoding;
use super::encryption::DecryptionKeys;
use super::payload::PayloadEncoding;
use super::template::{Field, Template};
use super::timestamp::TimestampEncoding;
use super::{Carrier, Scheme};
use crate::policy::{RoutePattern, check_result};

const FORMATS: &str = include_str!("../../presets/signatures.toml");
const ENCRYPTED_FORMAT: &str = "rails-encrypted";

/// The hash function of the HMAC.
#[derive(Clone, Copy, Debug, Default, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Algorithm {
    Sha1,
    #[default]
    Sha256,
    Sha384,
    Sha512,
}

/// How the HMAC key is computed from the secret.
#[derive(Clone, Copy, Debug, Default, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum KeyDerivation {
    #[default]
    None,
    /// The secret after its prefix, decoded.
    Base64,
    /// The secret after its prefix, decoded.
    Hex,
    /// The HMAC of the salt under the secret.
    Hmac,
    /// The hash of the salt and the secret.
    Hash,
    Pbkdf2Sha1,
    Pbkdf2Sha256,
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct Settings {
    format: Option<String>,
    header: Option<String>,
    cookie: Option<String>,
    routes: Vec<String>,
    signature_cookie: Option<String>,
    timestamp_header: Option<String>,
    layout: Option<String>,
    message: Option<String>,
    algorithm: Algorithm,
    encoding: Encoding,
    payload_encoding: PayloadEncoding,
    timestamp_encoding: TimestampEncoding,
    percent_encoded: bool,
    key_derivation: KeyDerivation,
    salt: String,
    origin: Option<String>,
    body_digest_parameter: Option<String>,
    password_hash: Option<String>,
    decryption_key_file: Option<String>,
    secret_variable: String,
    secret_prefix: String,
    rejection_statuses: Option<Vec<u16>>,
}

/// Validates the `[signature.NAME]` sections.
pub fn compile_schemes(
    sections: &BTreeMap<String, toml::Table>,
) -> Result<Vec<Scheme>, InvalidValue> {
    let mut schemes = Vec::<Scheme>::new();
    for (name, section) in sections {
        let scheme = compile_scheme(&format!("signature.{name}"), read_settings(name, section)?)?;
        let overlaps = |other: &Scheme| {
            other.carrier == scheme.carrier && (other.routes.is_empty() || scheme.routes.is_empty())
        };
        let requirement = "sections with the same header or cookie must each have `routes`";
        InvalidValue::check(!schemes.iter().any(overlaps), "signature", name, requirement)?;
        schemes.push(scheme);
    }
    Ok(schemes)
}

/// Returns the keys of `section`, with those of its `format` as defaults.
fn read_settings(name: &str, section: &toml::Table) -> Result<Settings, InvalidValue> {
    let mut table = toml::Table::new();
    if let Some(format) = section.get("format").and_then(toml::Value::as_str) {
        let mut formats: BTreeMap<String, toml::Table> =
            parse_toml(Path::new("signatures"), FORMATS).expect("the formats are valid");
        let names = Vec::from_iter(formats.keys().cloned()).join(", ");
        let requirement = format!("the formats are {names}");
        let defaults = formats.remove(format).ok_or(&*requirement);
        table = check_result(defaults, &format!("signature.{name}.format"), format)?;
    }
    table.extend(section.clone());
    match table.try_into::<Settings>() {
        Ok(settings) => Ok(settings),
        Err(error) => check_result(Err(error.to_string().trim_end()), "signature", name),
    }
}

fn compile_scheme(key: &str, settings: Settings) -> Result<Scheme, InvalidValue> {
    let check = |is_valid, name: &str, value: &str, requirement: &str| {
        InvalidValue::check(is_valid, format_args!("{key}.{name}"), value, requirement)
    };
    let (carrier, name, default_layout, default_message, default_statuses) =
        match (&settings.header, &settings.cookie) {
            (Some(name), None) => {
                let carrier = Carrier::Header(name.to_ascii_lowercase());
                (carrier, name, "{signature}", "{body}", &[400, 401, 403][..])
            }
            (None, Some(name)) => {
                let carrier = Carrier::Cookie(name.clone());
                (carrier, name, "{payload}.{signature}", "{payload}", &[401][..])
            }
            _ => return check_result(Err("it must set either `header` or `cookie`"), key, "..."),
        };
    let variable = &settings.secret_variable;
    let is_variable = !variable.is_empty() && !variable.contains(['=', '\0']);
    check(is_variable, "secret_variable", variable, "it must name an environment variable")?;

    let is_cookie = settings.cookie.is_some();
    let key_file = settings.decryption_key_file.as_deref();
    let is_encrypted = is_cookie && settings.format.as_deref() == Some(ENCRYPTED_FORMAT);
    check(
        key_file.map_or(!is_encrypted, |path| is_encrypted && path.starts_with('/')),
        "decryption_key_file",
        key_file.unwrap_or_default(),
        "it must be an absolute path for a cookie in the format rails-encrypted, and absent otherwise",
    )?;
    let layout_text = settings.layout.as_deref().unwrap_or(default_layout);
    let layout = Template::parse_layout(layout_text);
    let layout = check_result(layout, &format!("{key}.layout"), layout_text)?;
    let has_signature_cookie = is_cookie && settings.signature_cookie.is_some();
    for (is_valid, requirement) in [
        (
            layout.has_field(&Field::Payload) == is_cookie,
            "it must have {payload} for a cookie, and not for a header",
        ),
        (
            layout.has_field(&Field::Signature) != has_signature_cookie,
            "it must have {signature} unless a cookie has a `signature_cookie`",
        ),
    ] {
        check(is_valid, "layout", layout_text, requirement)?;
    }
    let message_text = settings.message.as_deref().unwrap_or(default_message);
    let message = Template::parse(message_text);
    let message = check_result(message, &format!("{key}.message"), message_text)?;
    let has_timestamp = layout.has_field(&Field::Timestamp) || settings.timestamp_header.is_some();
    for (field, is_available, requirement) in [
        (Field::Signature, false, "it must not have {signature}"),
        (Field::Payload, is_cookie, "only a cookie has a {payload}"),
        (Field::Timestamp, has_timestamp, "{timestamp} must be in `layout` or `timestamp_header`"),
    ] {
        check(is_available || !message.has_field(&field), "message", message_text, requirement)?;
    }
    if let Some(origin) = &settings.origin {
        let is_url = origin.starts_with("https://") || origin.starts_with("http://");
        check(is_url, "origin", origin, "it must start with https:// or http://")?;
    }
    let parse_route =
        |text: &String| check_result(RoutePattern::parse(text), &format!("{key}.routes"), text);
    let routes = settings.routes.iter().map(parse_route).collect::<Result<_, _>>()?;

    let signature_cookie = settings.signature_cookie.map(|text| text.replace("{name}", name));
    let timestamp_header = settings.timestamp_header.map(|text| text.to_ascii_lowercase());
    let description = serde_json::json!([
        [&settings.header, &settings.cookie, &signature_cookie, &timestamp_header],
        settings.routes,
        layout_text,
        [settings.payload_encoding as u8, settings.timestamp_encoding as u8],
        settings.percent_encoded,
    ]);
    Ok(Scheme {
        description: format!(
            "signature {description}{}",
            if is_encrypted { " encrypted" } else { "" }
        ),
        decryption_keys: key_file.map(|path| DecryptionKeys::new(path.into())),
        salt: settings.salt.replace("{name}", name),
        carrier,
        routes,
        signature_cookie,
        timestamp_header,
        layout,
        message,
        algorithm: settings.algorithm,
        encoding: settings.encoding,
        payload_encoding: settings.payload_encoding,
        timestamp_encoding: settings.timestamp_encoding,
        is_percent_encoded: settings.percent_encoded,
        key_derivation: settings.key_derivation,
        origin: settings.origin,
        body_digest_parameter: settings.body_digest_parameter,
        password_hash: settings.password_hash,
        secret_variable: settings.secret_variable,
        secret_prefix: settings.secret_prefix,
        rejection_statuses: settings.rejection_statuses.unwrap_or(default_statuses.into()),
    })
}

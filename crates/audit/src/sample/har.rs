//! HTTP Archive files, as browsers and proxies export them.

use std::path::Path;

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use serde::Deserialize;
use serde_json::Value;
use shadowtee_capture::{Exchange, Headers, Outcome, Request, Response};
use shadowtee_masking::{Direction, substitute_lone_surrogates};

use crate::{AuditError, Sample, read_text};

#[derive(Deserialize)]
struct Archive {
    log: Log,
}

#[derive(Deserialize)]
struct Log {
    entries: Vec<Entry>,
}

#[derive(Deserialize)]
struct Entry {
    request: Message,
    response: Option<Message>,
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct Message {
    method: String,
    url: String,
    headers: Option<Vec<Pair>>,
    #[serde(alias = "postData")]
    content: Option<Content>,
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct Pair {
    name: String,
    /// The format says text, but exporters also write numbers, objects and nulls.
    value: Value,
}

impl Pair {
    fn to_texts(&self) -> (&str, String) {
        let value = match &self.value {
            Value::String(text) => text.clone(),
            Value::Null => String::new(),
            other => other.to_string(),
        };
        (&self.name, value)
    }
}

#[derive(Default, Deserialize)]
#[serde(default, rename_all = "camelCase")]
struct Content {
    mime_type: Option<String>,
    text: Option<String>,
    encoding: Option<String>,
    params: Option<Vec<Pair>>,
}

/// Reads the HTTP entries of the HAR file at `path` as traffic in `direction`.
pub fn read_har(path: &Path, direction: Direction) -> Result<Vec<Sample>, AuditError> {
    // serde's message would quote a value.
    let archive: Archive = serde_json::from_str(&substitute_lone_surrogates(&read_text(path)?))
        .map_err(|error| AuditError::Invalid {
            path: path.into(),
            message: format!("not a HAR file at line {}, column {}", error.line(), error.column()),
        })?;
    let convert_entry = |Entry { request, response }| {
        let url = request.url.trim().split('#').next()?;
        let location = url.strip_prefix("https://").or(url.strip_prefix("http://"))?;
        let (authority, target) =
            location.split_at(location.find(['/', '?']).unwrap_or(location.len()));
        let (headers, body) = request.convert_content();
        let request = Request {
            method: request.method.trim().to_ascii_uppercase(),
            authority: authority.rsplit('@').next()?.into(),
            target: format!("/{}", target.strip_prefix('/').unwrap_or(target)),
            headers,
            body: body.into(),
            ..Request::default()
        };
        let (headers, body) = response.unwrap_or_default().convert_content();
        let outcome =
            Outcome::Response(Response { headers, body: body.into(), ..Response::default() });
        Some(Sample { direction, template: None, exchange: Exchange { request, outcome } })
    };
    Ok(archive.log.entries.into_iter().filter_map(convert_entry).collect())
}

impl Message {
    /// An archive holds bodies without their content coding.
    fn convert_content(&self) -> (Headers, Vec<u8>) {
        let content = self.content.as_ref();
        let parameters = content.iter().flat_map(|content| content.params.iter().flatten());
        let mut form = form_urlencoded::Serializer::new(String::new());
        let form = form.extend_pairs(parameters.map(Pair::to_texts)).finish();
        let text =
            content.and_then(|content| content.text.as_ref()).filter(|text| !text.is_empty());
        let is_base64 = content.is_some_and(|it| it.encoding.as_deref() == Some("base64"));

        let pairs = self.headers.iter().flatten().map(Pair::to_texts);
        let is_named =
            |name: &str, names: &[&str]| names.iter().any(|it| it.eq_ignore_ascii_case(name));
        let (content_types, others): (Vec<_>, Vec<_>) = pairs
            .filter(|(name, _)| {
                !name.starts_with(':') && !is_named(name, &["host", "content-encoding"])
            })
            .partition(|(name, _)| is_named(name, &["content-type"]));
        let content_type = (content_types.into_iter().next().map(|(_, value)| value))
            .or_else(|| content?.mime_type.clone());
        let (content_type, body) = match text {
            Some(text) if is_base64 => (content_type, STANDARD.decode(text).unwrap_or_default()),
            // The exporter has converted the text from its charset, and the first parameter counts.
            Some(text) => {
                let as_utf8 = |value: String| match value.split_once(';') {
                    Some((main, rest)) if rest.contains("charset") => {
                        format!("{main}; charset=utf-8;{rest}")
                    }
                    _ => value,
                };
                (content_type.map(as_utf8), text.clone().into())
            }
            None if form.is_empty() => (content_type, Vec::new()),
            None => (Some("application/x-www-form-urlencoded".into()), form.into()),
        };
        let content_type = content_type.map(|value| ("content-type", value));
        (others.into_iter().chain(content_type).collect(), body)
    }
}

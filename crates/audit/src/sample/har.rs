//! HTTP Archive files, as browsers and proxies export them.

use std::path::Path;

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use serde::Deserialize;
use shadowtee_capture::{Exchange, Headers, Outcome, Request, Response};
use shadowtee_masking::Direction;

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
    #[serde(default)]
    response: Message,
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct Message {
    method: String,
    url: String,
    headers: Vec<Pair>,
    #[serde(alias = "postData")]
    content: Option<Content>,
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct Pair {
    name: String,
    value: String,
}

#[derive(Default, Deserialize)]
#[serde(default, rename_all = "camelCase")]
struct Content {
    mime_type: Option<String>,
    text: Option<String>,
    encoding: Option<String>,
    params: Vec<Pair>,
}

/// Reads the HTTP entries of the HAR file at `path` as traffic in `direction`.
pub fn read_har(path: &Path, direction: Direction) -> Result<Vec<Sample>, AuditError> {
    // serde's message would quote a value.
    let archive: Archive =
        serde_json::from_str(&read_text(path)?).map_err(|error| AuditError::Invalid {
            path: path.into(),
            message: format!("not a HAR file at line {}, column {}", error.line(), error.column()),
        })?;
    let convert_entry = |Entry { request, response }| {
        let url = request.url.split('#').next()?;
        let location = url.strip_prefix("https://").or(url.strip_prefix("http://"))?;
        let (authority, target) =
            location.split_at(location.find(['/', '?']).unwrap_or(location.len()));
        let (headers, body) = request.convert_content();
        let request = Request {
            method: request.method.to_ascii_uppercase(),
            authority: authority.rsplit('@').next()?.into(),
            target: format!("/{}", target.strip_prefix('/').unwrap_or(target)),
            headers,
            body: body.into(),
            ..Request::default()
        };
        let (headers, body) = response.convert_content();
        let outcome =
            Outcome::Response(Response { headers, body: body.into(), ..Response::default() });
        Some(Sample { direction, template: None, exchange: Exchange { request, outcome } })
    };
    Ok(archive.log.entries.into_iter().filter_map(convert_entry).collect())
}

impl Message {
    /// An archive holds bodies without their content coding.
    fn convert_content(&self) -> (Headers, Vec<u8>) {
        let is_copied = |Pair { name, .. }: &&Pair| {
            !name.starts_with(':')
                && !["host", "content-encoding"]
                    .iter()
                    .any(|omitted| omitted.eq_ignore_ascii_case(name))
        };
        let mut headers: Headers =
            self.headers.iter().filter(is_copied).map(|pair| (&pair.name, &pair.value)).collect();
        let Some(content) = &self.content else {
            return (headers, Vec::new());
        };
        if let (None, Some(mime_type)) = (headers.get("content-type"), &content.mime_type) {
            headers.push("content-type", mime_type.as_bytes());
        }
        let body = match (&content.text, content.encoding.as_deref()) {
            (Some(text), Some("base64")) => STANDARD.decode(text).unwrap_or_default(),
            (Some(text), _) => text.clone().into(),
            (None, _) => {
                let pairs = content.params.iter().map(|pair| (&pair.name, &pair.value));
                form_urlencoded::Serializer::new(String::new()).extend_pairs(pairs).finish().into()
            }
        };
        (headers, body)
    }
}

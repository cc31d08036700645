//! The S3-compatible store of the log's second tier.

use std::path::PathBuf;

use serde::Deserialize;

use crate::{ConfigError, InvalidValue};

/// `[storage.object_store]`
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ObjectStoreConfig {
    /// The bucket, which must exist.
    pub bucket: String,
    /// The part of the bucket that shadowtee uses.
    #[serde(default)]
    pub prefix: String,
    /// The server's URL. Without it, the bucket is in Amazon S3.
    pub endpoint: Option<String>,
    /// The region that requests are signed for.
    #[serde(default = "get_default_region")]
    pub region: String,
    /// A TOML file with the fields of [`ObjectStoreCredentials`]. Log nodes and `teardown` read it.
    pub credentials_file: PathBuf,
}

/// The content of `storage.object_store.credentials_file`.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ObjectStoreCredentials {
    /// The access key's ID.
    pub access_key_id: String,
    /// The access key's secret.
    pub secret_access_key: String,
}

fn get_default_region() -> String {
    "us-east-1".into()
}

fn is_name(text: &str) -> bool {
    let is_name_character = |it: char| it.is_ascii_alphanumeric() || "-_.".contains(it);
    text.chars().all(is_name_character) && !text.trim_matches('.').is_empty()
}

impl ObjectStoreConfig {
    /// Reads `credentials_file`. An error never quotes the file.
    pub fn load_credentials(&self) -> Result<ObjectStoreCredentials, ConfigError> {
        let path = self.credentials_file.clone();
        let text = match std::fs::read_to_string(&path) {
            Ok(text) => text,
            Err(source) => return Err(ConfigError::Read { path, source }),
        };
        let credentials = toml::from_str::<ObjectStoreCredentials>(&text).ok();
        let message = "expected the TOML strings access_key_id and secret_access_key".into();
        credentials
            .filter(|it| it.access_key_id.bytes().all(|byte| byte.is_ascii_graphic()))
            .ok_or(ConfigError::Parse { path, message })
    }

    pub(crate) fn validate(&self) -> Result<(), InvalidValue> {
        let is_prefix = self.prefix.split_terminator('/').all(is_name);
        let names = [
            ("bucket", &self.bucket, is_name(&self.bucket)),
            ("region", &self.region, is_name(&self.region)),
            ("prefix", &self.prefix, is_prefix),
        ];
        for (key, value, is_valid) in names {
            let requirement = "a name may have only letters, digits, '-', '_' and '.'";
            InvalidValue::check(
                is_valid,
                format_args!("storage.object_store.{key}"),
                value,
                requirement,
            )?;
        }
        let Some(endpoint) = &self.endpoint else { return Ok(()) };
        let is_url = endpoint.parse::<http::Uri>().is_ok_and(|url| {
            matches!(url.scheme_str(), Some("http" | "https"))
                && url.host().is_some_and(|host| !host.is_empty())
        });
        let requirement = "it must be an http or https URL";
        InvalidValue::check(is_url, "storage.object_store.endpoint", endpoint, requirement)
    }
}

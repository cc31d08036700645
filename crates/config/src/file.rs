//! TOML parsing with errors that name the file, the key and the position, but quote no secret.

use std::ops::Range;
use std::path::{Path, PathBuf};

use serde::de::DeserializeOwned;

/// The top-level sections whose values can be secrets.
const SECRET_SECTIONS: &[&str] = &["database", "egress", "service", "signature"];

/// A configuration or policy file that cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum ConfigError {
    /// The file cannot be read as UTF-8 text.
    #[error("cannot read {}", path.display())]
    Read {
        /// The file.
        path: PathBuf,
        /// The cause.
        source: std::io::Error,
    },
    /// The file is not TOML, or does not fit the schema.
    #[error("{}: {message}", path.display())]
    Parse {
        /// The file.
        path: PathBuf,
        /// The position, the key and the cause.
        message: String,
    },
    /// A value has the right type but is not allowed.
    #[error("{}", path.display())]
    Invalid {
        /// The file.
        path: PathBuf,
        /// The key, the value and the requirement.
        source: InvalidValue,
    },
}

impl ConfigError {
    /// Describes a TOML error at the bytes `span` of `text`. The parser's own `Display` prints the
    /// source line, which can have a password.
    pub fn from_toml_error(
        path: &Path,
        text: &str,
        span: Option<Range<usize>>,
        cause: &str,
    ) -> Self {
        let position = span.and_then(|span| text.get(..span.start)).map(|prefix| {
            let line_number = prefix.matches('\n').count() + 1;
            let column_number = prefix.chars().rev().take_while(|&it| it != '\n').count() + 1;
            format!("line {line_number}, column {column_number}: ")
        });
        Self::Parse { path: path.into(), message: position.unwrap_or_default() + cause }
    }
}

/// A value that violates a requirement.
#[derive(Debug, thiserror::Error)]
#[error("key `{key}` has the value {value}, but {requirement}")]
pub struct InvalidValue {
    key: String,
    value: String,
    requirement: String,
}

impl InvalidValue {
    /// Fails unless `is_valid`. `requirement` completes the sentence "key K has the value V, but".
    pub fn check(
        is_valid: bool,
        key: impl std::fmt::Display,
        value: impl std::fmt::Debug,
        requirement: impl std::fmt::Display,
    ) -> Result<(), Self> {
        if is_valid {
            return Ok(());
        }
        Err(Self {
            key: key.to_string(),
            value: redact_url_credentials(format!("{value:?}")),
            requirement: requirement.to_string(),
        })
    }
}

/// Replaces the user information and the query of a URL in `value`, which is `Debug` output.
pub fn redact_url_credentials(mut value: String) -> String {
    let Some(start) = value.find("://").map(|index| index + "://".len()) else { return value };
    let end = value.rfind('"').filter(|&index| index >= start).unwrap_or(value.len());
    let (user_length, query_index) = (value[start..end].rfind('@'), value[start..end].find('?'));
    // A password with an unescaped `?` cannot be told from a query with an unescaped `@`.
    if query_index.is_some() && query_index < user_length {
        value.replace_range(start..end, "***");
        return value;
    }
    if let Some(index) = query_index {
        value.replace_range(start + index..end, "?***");
    }
    if let Some(length) = user_length {
        value.replace_range(start..start + length, "***");
    }
    value
}

/// Removes the value from serde's `invalid type: string "VALUE", expected a map` and `invalid value`.
fn remove_unexpected_value(message: &str) -> String {
    let is_quoting = ["invalid type: ", "invalid value: "].iter().any(|it| message.starts_with(it));
    match message.rsplit_once(", expected ").filter(|_| is_quoting) {
        Some((unexpected, expected)) => {
            let description = unexpected.split(['"', '`']).next().unwrap_or_default().trim_end();
            format!("{description}, expected {expected}")
        }
        None => message.into(),
    }
}

/// Returns the line of `text` on which `key` has `error`, if it cannot have a secret: it assigns one
/// word or number, in a section without secrets. An unknown key's string can be a misplaced password.
fn find_quotable_line<'a>(text: &'a str, key: &str, error: &toml::de::Error) -> Option<&'a str> {
    let line_start = text.get(..error.span()?.start)?.rfind('\n').map_or(0, |index| index + 1);
    let line = text[line_start..].lines().next()?.trim();
    let value = line.split_once('=')?.1.trim();
    let is_known_key = !error.message().starts_with("unknown field");
    let word = if is_known_key { value.trim_matches(['"', '\'']) } else { value };
    let is_word = word.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"._-".contains(&byte));
    (is_word && !SECRET_SECTIONS.contains(&key.split_once('.')?.0)).then_some(line)
}

/// Parses `text`, which was read from `path`.
pub fn parse_toml<T: DeserializeOwned>(path: &Path, text: &str) -> Result<T, ConfigError> {
    let deserializer = toml::Deserializer::parse(text)
        .map_err(|error| ConfigError::from_toml_error(path, text, error.span(), error.message()))?;
    serde_path_to_error::deserialize(deserializer).map_err(|error| {
        let message = remove_unexpected_value(error.inner().message());
        let key = error.path().to_string();
        let cause = match find_quotable_line(text, &key, error.inner()) {
            Some(line) => format!("key `{key}` in `{line}`: {message}"),
            None => format!("key `{key}`: {message}"),
        };
        ConfigError::from_toml_error(path, text, error.inner().span(), &cause)
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Config;

    #[test]
    fn a_parse_error_has_its_position_and_key_but_no_value() {
        for (text, expected) in [
            (
                "[database]\nsource_ur = 'postgres://app:90417@db/shop'",
                "line 2, column 1: key `database.source_ur`: unknown field `source_ur`",
            ),
            ("# é\ndatabase.source_url = \"é90417\\q\"", "line 2, column 31: missing escaped"),
            ("database.source_url = '90417", "line 1, column 29: "),
            ("database.source_url = ''\ndatabase.source_url = '90417'", "line 2, column 10: "),
            (
                "service.a.environment.PIN = 90417",
                ".PIN`: invalid type: integer, expected a string",
            ),
            (
                "service.a.environment = 'A=, expected 90417'",
                "invalid type: string, expected a map",
            ),
            ("service.a.command = 'app --pin 90417'", "invalid type: string, expected a sequence"),
        ] {
            let message = parse_toml::<Config>(Path::new("a.toml"), text).unwrap_err().to_string();
            assert!(!message.contains("90417") && message.contains(expected), "{message}");
        }
    }

    #[test]
    fn an_invalid_value_has_no_credentials_of_a_url() {
        for (value, expected) in [
            ("postgres://app:p@ss@db:5432/shop", "postgres://***@db:5432/shop"),
            ("postgres://app@db/shop?password=secret", "postgres://***@db/shop?***"),
            ("postgres://db/shop?password=p@ss", "postgres://***"),
            ("redis://:wh?t@cache", "redis://***"),
            ("https://pay.test/v1", "https://pay.test/v1"),
            ("body.@type", "body.@type"),
        ] {
            let error = InvalidValue::check(false, "key", value, "it is invalid").unwrap_err();
            assert_eq!(error.value, format!("{expected:?}"));
        }
    }
}

//! TOML parsing with errors that name the file, the key and the value.

use std::path::{Path, PathBuf};

use serde::de::DeserializeOwned;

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
        /// The key, the offending line and the cause.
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
            value: format!("{value:?}"),
            requirement: requirement.to_string(),
        })
    }
}

/// Parses `text`, which was read from `path`.
pub fn parse_toml<T: DeserializeOwned>(path: &Path, text: &str) -> Result<T, ConfigError> {
    let to_error = |message| ConfigError::Parse { path: path.into(), message };
    let deserializer =
        toml::Deserializer::parse(text).map_err(|error| to_error(error.to_string()))?;
    serde_path_to_error::deserialize(deserializer)
        .map_err(|error| to_error(format!("key `{}`: {}", error.path(), error.inner())))
}

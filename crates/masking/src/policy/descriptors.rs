//! The descriptor sets of a policy. Nodes get a policy as text, so they are a comment in that text.

use std::path::Path;
use std::sync::Arc;

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use shadowtee_config::{ConfigError, InvalidValue};
use shadowtee_grpc::{Schema, merge_descriptor_sets};

use super::check_result;

const KEY: &str = "descriptor_sets";
/// Precedes one line with the base64 of a zstd frame of a `FileDescriptorSet`.
const MARKER: &str = "\n# shadowtee descriptor set version 1: ";
/// The limit on the merged set, without its comments.
const MAX_SET_BYTES: usize = 4 << 20;

#[derive(Debug, Default)]
pub struct Descriptors {
    pub schema: Arc<Schema>,
    /// Identifies the set in the fingerprint. `None` if the policy has none.
    pub digest: Option<blake3::Hash>,
}

/// Returns `text` with the descriptor sets at `paths`, which are relative to the file `policy_path`.
pub fn embed_descriptor_sets(
    policy_path: &Path,
    paths: &[String],
    text: &str,
) -> Result<String, ConfigError> {
    if paths.is_empty() {
        return Ok(text.into());
    }
    let read_set = |path: &String| {
        let path = policy_path.parent().unwrap_or(policy_path).join(path);
        std::fs::read(&path).map_err(|source| ConfigError::Read { path, source })
    };
    let sets = paths.iter().map(read_set).collect::<Result<Vec<_>, _>>()?;
    let compress_sets = || {
        let merged = merge_descriptor_sets(&sets).map_err(describe_error)?;
        if merged.len() > MAX_SET_BYTES {
            return Err(format!("their {} bytes must be at most {MAX_SET_BYTES}", merged.len()));
        }
        zstd::bulk::compress(&merged, zstd::DEFAULT_COMPRESSION_LEVEL).map_err(describe_error)
    };
    let compressed = check_paths(compress_sets(), paths)
        .map_err(|source| ConfigError::Invalid { path: policy_path.into(), source })?;
    Ok([remove_descriptor_set(text), MARKER, &STANDARD.encode(compressed), "\n"].concat())
}

/// Returns the part of a stored `text` that its file had.
pub fn remove_descriptor_set(text: &str) -> &str {
    text.split_once(MARKER).map_or(text, |parts| parts.0)
}

impl Descriptors {
    /// Compiles the set that [`embed_descriptor_sets`] added to `text` for `paths`.
    pub fn extract(paths: &[String], text: &str) -> Result<Self, InvalidValue> {
        if paths.is_empty() {
            return Ok(Self::default());
        }
        let compile_set = || {
            let line = text.split_once(MARKER).and_then(|parts| parts.1.lines().next());
            let line = line.ok_or("the policy must be loaded from a file")?;
            let compressed = STANDARD.decode(line).map_err(describe_error)?;
            let set = zstd::bulk::decompress(&compressed, MAX_SET_BYTES).map_err(describe_error)?;
            let schema = Schema::compile(&set).map_err(describe_error)?;
            Ok(Self { schema: schema.into(), digest: Some(blake3::hash(&set)) })
        };
        check_paths(compile_set(), paths)
    }
}

fn describe_error(cause: impl std::fmt::Display) -> String {
    format!("each must be the output of `protoc --include_imports --descriptor_set_out` ({cause})")
}

fn check_paths<T>(result: Result<T, String>, paths: &[String]) -> Result<T, InvalidValue> {
    result.or_else(|requirement| check_result(Err(&requirement), KEY, &paths.join(", ")))
}

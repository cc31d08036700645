//! Lets a command ask the snapshot node on its machine for a generation, through files in the store.

use std::fs;
use std::io::ErrorKind;

use shadowtee_overlay::PathContext;

use super::SnapshotStore;
use crate::error::Result;

/// Exists until the node has made an attempt.
const REQUEST_FILE: &str = ".cut-request";
/// Has the error of that attempt, or is empty.
const RESULT_FILE: &str = ".cut-result";

impl SnapshotStore {
    /// Asks the snapshot node for a generation.
    pub fn request_cut(&self) -> Result<()> {
        let (_store_lock, path) = (self.lock()?, self.directory.join(REQUEST_FILE));
        Ok(fs::write(&path, "").describe_path("create", &path)?)
    }

    /// Whether a request awaits its answer.
    pub fn is_cut_requested(&self) -> bool {
        self.directory.join(REQUEST_FILE).exists()
    }

    /// Answers the request with `error`, or with success.
    pub fn answer_cut_request(&self, error: Option<String>) -> Result<()> {
        let [request_path, path] =
            [REQUEST_FILE, RESULT_FILE].map(|name| self.directory.join(name));
        fs::write(&path, error.unwrap_or_default()).describe_path("write", &path)?;
        match fs::remove_file(&request_path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            result => Ok(result.describe_path("remove", &request_path)?),
        }
    }

    /// Returns the error of the last request that was answered, if it failed.
    pub fn read_cut_error(&self) -> Result<Option<String>> {
        let path = self.directory.join(RESULT_FILE);
        let error = fs::read_to_string(&path).describe_path("read", &path)?;
        Ok(Some(error).filter(|error| !error.is_empty()))
    }
}

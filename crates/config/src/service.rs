//! A program that runs in the sandbox.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::InvalidValue;

/// `[service.NAME]`
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ServiceConfig {
    /// The program and its arguments.
    pub command: Vec<String>,
    /// A command that runs to completion in the sandbox before `command` first starts.
    #[serde(default)]
    pub migration_command: Vec<String>,
    /// The whole environment. Nothing is inherited.
    #[serde(default)]
    pub environment: BTreeMap<String, String>,
    /// Host directories that appear at the same path in the sandbox. Writes never reach the host.
    #[serde(default)]
    pub mounts: Vec<PathBuf>,
    /// The working directory, which must be in a mount.
    pub working_directory: Option<PathBuf>,
    /// The TCP port on which the service accepts HTTP.
    pub port: u16,
    /// A path that answers `GET` with a 2xx status when the service is ready. Without it, the
    /// service is ready when `port` accepts a connection.
    pub readiness_path: Option<String>,
    /// How long the service may take to become ready.
    #[serde(default = "get_default_startup_timeout", with = "humantime_serde")]
    pub startup_timeout: Duration,
}

fn get_default_startup_timeout() -> Duration {
    Duration::from_secs(60)
}

impl ServiceConfig {
    pub(crate) fn host_paths_mut(&mut self) -> impl Iterator<Item = &mut PathBuf> {
        self.mounts.iter_mut().chain(&mut self.working_directory)
    }

    pub(crate) fn validate(&self, key: &str) -> Result<(), InvalidValue> {
        let key = format_args!("{key}.command");
        InvalidValue::check(!self.command.is_empty(), key, &self.command, "it must name a program")
    }
}

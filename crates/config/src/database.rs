//! Production's PostgreSQL database and its copies.

use std::path::PathBuf;

use serde::{Deserialize, Serialize};

/// `[database]`
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DatabaseConfig {
    /// The connection URL that `snapshot create` reads from. It is never sent to another node.
    #[serde(skip_serializing)]
    pub source_url: Option<String>,
    /// Each `HOST:PORT` at which the service reaches its database in production. In the sandbox
    /// they lead to the overlay.
    pub addresses: Vec<String>,
    /// The directory of PostgreSQL's programs. Default: the newest installed release.
    pub bin_directory: Option<PathBuf>,
}

//! Options that several commands share.

use std::path::PathBuf;

use shadowtee_config::{Config, ConfigError};

#[derive(clap::Args)]
pub struct ConfigOption {
    /// The configuration file.
    #[arg(long, value_name = "FILE", env = "SHADOWTEE_CONFIG", default_value = "shadowtee.toml")]
    pub config: PathBuf,
}

impl ConfigOption {
    pub fn load(&self) -> Result<Config, ConfigError> {
        Config::load(&self.config)
    }
}

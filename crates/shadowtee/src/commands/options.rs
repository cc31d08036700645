//! Options that several commands share.

use std::path::PathBuf;

use shadowtee_cluster::ControllerClient;
use shadowtee_config::{Config, ConfigError};
use shadowtee_log::LogClient;
use shadowtee_rpc::{Role, Transport};

#[derive(clap::Args)]
pub struct ConfigOption {
    /// The configuration file.
    #[arg(
        long,
        value_name = "FILE",
        env = "SHADOWTEE_CONFIG",
        global = true,
        default_value = "shadowtee.toml"
    )]
    pub config: PathBuf,
}

impl ConfigOption {
    pub fn load(&self) -> Result<Config, ConfigError> {
        Config::load(&self.config)
    }
}

/// The configuration and the clients of a command that manages a cluster.
pub struct Admin {
    pub config: Config,
    pub controller: ControllerClient,
    pub log: LogClient,
}

impl Admin {
    /// Loads the configuration and the admin role's credentials. The clients connect on first use.
    pub fn connect(option: &ConfigOption) -> anyhow::Result<Self> {
        let config = option.load()?;
        let transport =
            Transport::new(Role::Admin, config.cluster.credentials_directory.as_deref())?;
        Ok(Self {
            controller: ControllerClient::new(&config, &transport),
            log: LogClient::new(&transport, &config),
            config,
        })
    }
}

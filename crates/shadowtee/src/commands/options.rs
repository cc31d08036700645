//! Options that several commands share.

use std::path::PathBuf;

use shadowtee_cluster::ControllerClient;
use shadowtee_config::{Config, ConfigError};
use shadowtee_controller::check_duplicate_shards;
use shadowtee_log::{LogClient, LogError};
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
    pub transport: Transport,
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
            transport,
        })
    }

    /// Fails if a shard that `log` has just read may be an empty duplicate.
    pub async fn check_read_shards(&self) -> Result<(), LogError> {
        // The read has succeeded, so it did not need a shard that is down.
        let statuses = Vec::from_iter(self.log.read_shard_statuses().await.into_iter().flatten());
        check_duplicate_shards(&self.transport, &self.config, &statuses).await
    }
}

//! The schema of `shadowtee.toml`. Unknown keys are errors.
//!
//! Each module holds the sections that one component reads.

mod capture;
mod cluster;
mod compare;
mod database;
mod egress;
mod endpoint;
mod file;
mod inheritance;
mod kafka;
mod log;
mod object_store;
mod proxy;
mod redis;
mod replay;
mod route;
mod service;
mod session_key;
mod size;
mod smtp;
mod validate;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use serde::Deserialize;

pub use crate::capture::*;
pub use crate::cluster::*;
pub use crate::compare::*;
pub use crate::database::*;
pub use crate::egress::*;
pub use crate::endpoint::*;
pub use crate::file::{ConfigError, InvalidValue, parse_toml, redact_url_credentials};
pub use crate::kafka::*;
pub use crate::log::*;
pub use crate::object_store::*;
pub use crate::proxy::*;
pub use crate::redis::*;
pub use crate::replay::*;
pub use crate::route::RoutePattern;
pub use crate::service::*;
pub use crate::session_key::SessionKey;
pub use crate::smtp::*;

/// The whole of `shadowtee.toml`. After [`Config::load`], every host path in it is absolute.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Config {
    /// `[cluster]`
    pub cluster: ClusterConfig,
    /// `[masking]`
    pub masking: MaskingConfig,
    /// `[capture]`
    pub capture: CaptureConfig,
    /// `[storage]`
    pub storage: StorageConfig,
    /// `[database]`. Absent for a service without a database.
    pub database: Option<DatabaseConfig>,
    /// `[egress]`
    pub egress: EgressConfig,
    /// `[replay]`
    pub replay: ReplayConfig,
    /// `[compare]`
    pub compare: CompareConfig,
    /// `[service.NAME]`: the versions that a run can use as its candidate or control.
    #[serde(rename = "service")]
    pub services: BTreeMap<String, ServiceConfig>,
    /// `[gateway.NAME]`
    #[serde(rename = "gateway")]
    pub gateways: BTreeMap<String, GatewayConfig>,
    /// `[recorder.NAME]`
    #[serde(rename = "recorder")]
    pub recorders: BTreeMap<String, RecorderConfig>,
    /// `[agent.NAME]`
    #[serde(rename = "agent")]
    pub agents: BTreeMap<String, AgentConfig>,
    /// `[log.NAME]`
    #[serde(rename = "log")]
    pub log_nodes: BTreeMap<String, LogNodeConfig>,
    /// `[controller.NAME]`
    #[serde(rename = "controller")]
    pub controllers: BTreeMap<String, ControllerConfig>,
    /// `[worker.NAME]`
    #[serde(rename = "worker")]
    pub workers: BTreeMap<String, WorkerConfig>,
}

impl Config {
    /// Reads and validates the file at `path`. Relative paths in it are resolved against its
    /// directory.
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        let to_read_error = |source| ConfigError::Read { path: path.into(), source };
        let text = std::fs::read_to_string(path).map_err(to_read_error)?;
        let mut config: Self = parse_toml(path, &text)?;
        inheritance::apply_inheritance(&mut config.services, &text)
            .and_then(|()| config.validate())
            .map_err(|source| ConfigError::Invalid { path: path.into(), source })?;
        let mut directory = std::path::absolute(path).map_err(to_read_error)?;
        directory.pop();
        config.resolve_paths(&directory);
        Ok(config)
    }

    /// Returns the directory in which the node with `role` and `name` keeps its data.
    pub fn get_node_directory(&self, role: &str, name: &str) -> PathBuf {
        self.cluster.data_directory.join(role).join(name)
    }

    /// Iterates over the role and name of every node. A node comes after those that it depends on.
    pub fn list_nodes(&self) -> impl Iterator<Item = (&'static str, &str)> {
        fn list_role<'a, T>(
            role: &'static str,
            nodes: &'a BTreeMap<String, T>,
        ) -> impl Iterator<Item = (&'static str, &'a str)> {
            nodes.keys().map(move |name| (role, name.as_str()))
        }
        list_role("log", &self.log_nodes)
            .chain(list_role("controller", &self.controllers))
            .chain(list_role("agent", &self.agents))
            .chain(list_role("worker", &self.workers))
            .chain(list_role("recorder", &self.recorders))
            .chain(list_role("gateway", &self.gateways))
    }

    /// Returns the unix socket on which the agent called `name` accepts tees.
    pub fn get_agent_socket(&self, name: &str) -> PathBuf {
        let configured_socket = self.agents.get(name).and_then(|agent| agent.socket.clone());
        configured_socket.unwrap_or_else(|| self.get_node_directory("agent", name).join("tee.sock"))
    }

    fn resolve_paths(&mut self, directory: &Path) {
        let paths = [
            &mut self.cluster.data_directory,
            &mut self.masking.key_file,
            &mut self.masking.policy_file,
        ]
        .into_iter()
        .chain(self.storage.object_store.iter_mut().map(|store| &mut store.credentials_file))
        .chain(&mut self.cluster.credentials_directory)
        .chain(self.database.iter_mut().flat_map(DatabaseConfig::host_paths_mut))
        .chain(self.agents.values_mut().flat_map(|agent| &mut agent.socket))
        .chain(self.egress.services.values_mut().flat_map(ServiceConfig::host_paths_mut))
        .chain(self.gateways.values_mut().flat_map(|gateway| gateway.proxy.paths_mut()))
        .chain(self.recorders.values_mut().flat_map(RecorderConfig::paths_mut))
        .chain(self.services.values_mut().flat_map(ServiceConfig::host_paths_mut));
        for path in paths {
            *path = directory.join(&path);
        }
    }
}

//! Production and its shadow in one temporary directory.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Context;
use tokio::process::Command;
use tokio::signal::unix::{SignalKind, signal};

use super::process::Ports;
use super::production::{Production, build_example_command};
use super::shadow::{GATEWAY_NAMES, Shadow, StartedCluster};
use crate::dataset::DatasetSize;

#[derive(clap::Args)]
pub struct EnvironmentOptions {
    /// Keeps all files in this new directory. Default: a temporary one that is removed at the end.
    #[arg(long)]
    directory: Option<PathBuf>,
    #[command(flatten)]
    size: DatasetSize,
}

pub struct Environment {
    pub production: Production,
    pub shadow: Shadow,
    pub ports: Ports,
    pub size: DatasetSize,
}

impl Environment {
    /// Starts everything, calls `scenario`, and stops everything, also on a signal or an error.
    /// Returns `None` if a signal interrupted the scenario.
    pub async fn run<T>(
        options: &EnvironmentOptions,
        scenario: impl AsyncFnOnce(&mut Self, StartedCluster) -> anyhow::Result<T>,
    ) -> anyhow::Result<Option<T>> {
        let mut interrupt = signal(SignalKind::interrupt())?;
        let mut terminate = signal(SignalKind::terminate())?;
        let temporary_directory = tempfile::Builder::new().prefix("shadowtee-demo-").tempdir()?;
        let directory = match &options.directory {
            Some(directory) => {
                std::fs::create_dir(directory)
                    .with_context(|| format!("cannot create {}", directory.display()))?;
                directory.canonicalize()?
            }
            None => temporary_directory.path().to_owned(),
        };
        let mut ports = Ports::default();
        let mut environment = Self {
            production: Production::new(directory.join("production"), &mut ports),
            shadow: Shadow::new(directory.join("shadow"))?,
            ports,
            size: options.size,
        };

        let result = tokio::select! {
            result = async {
                let cluster = environment.start().await?;
                scenario(&mut environment, cluster).await
            } => result.map(Some),
            _ = interrupt.recv() => Ok(None),
            _ = terminate.recv() => Ok(None),
        };
        eprintln!("Stopping");
        environment.shadow.stop().await;
        environment.production.stop().await;
        result
    }

    async fn start(&mut self) -> anyhow::Result<StartedCluster> {
        eprintln!("Starting production: PostgreSQL, checkout v1, payment and SMS providers");
        self.production.start(&mut self.ports, self.size).await?;
        eprintln!("Starting shadowtee in {}", self.shadow.directory.display());
        self.shadow.start(&self.production, &mut self.ports).await
    }

    pub fn get_gateway_urls(&mut self) -> String {
        GATEWAY_NAMES.map(|name| self.ports.get_url(name)).join(",")
    }

    pub fn build_traffic_command(
        &self,
        urls: &str,
        rate: u32,
        duration: Duration,
        seed: u64,
    ) -> anyhow::Result<Command> {
        let mut command = build_example_command()?;
        command.args([
            "traffic".into(),
            format!("--urls={urls}"),
            format!("--rate={rate}"),
            format!("--duration={}", humantime::format_duration(duration)),
            format!("--seed={seed}"),
            format!("--customer-count={}", self.size.customer_count),
            format!("--restaurant-count={}", self.size.restaurant_count),
        ]);
        Ok(command)
    }
}

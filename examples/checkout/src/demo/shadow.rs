//! The shadowtee cluster, driven only through `shadowtee.toml` and the public commands.

use std::path::{Path, PathBuf};
use std::process::Stdio;

use anyhow::{Context, bail};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::json;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::Command;

use super::process::{Ports, Server, build_command, read_output};
use super::production::Production;

pub const GATEWAY_NAMES: [&str; 3] = ["gateway_1", "gateway_2", "gateway_3"];

/// The line that `shadowtee up --json` prints when the cluster is ready.
#[derive(Deserialize)]
pub struct StartedCluster {
    pub run: u64,
    pub nodes: Vec<Node>,
}

#[derive(Deserialize)]
pub struct Node {
    pub role: String,
    pub pid: u32,
}

pub struct Shadow {
    pub directory: PathBuf,
    program: PathBuf,
    supervisor: Option<Server>,
}

impl Shadow {
    pub fn new(directory: PathBuf) -> anyhow::Result<Self> {
        let program = std::env::current_exe()?.with_file_name("shadowtee");
        Ok(Self { directory, program, supervisor: None })
    }

    pub async fn start(
        &mut self,
        production: &Production,
        ports: &mut Ports,
    ) -> anyhow::Result<StartedCluster> {
        std::fs::create_dir(&self.directory)?;
        self.read_output(&["init"]).await?;
        std::fs::write(self.directory.join("policy.toml"), include_str!("../../policy.toml"))?;
        std::fs::write(self.directory.join("shadowtee.toml"), render_config(production, ports)?)?;

        let mut command = self.build_command(&["up", "--json"]);
        let supervisor =
            Server::spawn(command.stdout(Stdio::piped()), self.directory.join("up.log"))?;
        let supervisor = self.supervisor.insert(supervisor);
        let stdout = supervisor.child.stdout.take().context("stdout is not piped")?;
        match BufReader::new(stdout).lines().next_line().await? {
            Some(line) => Ok(serde_json::from_str(&line)?),
            None => bail!("`shadowtee up` failed. {}", supervisor.read_log()),
        }
    }

    pub fn build_command(&self, arguments: &[&str]) -> Command {
        let mut command = build_command(&self.program, None);
        command.args(arguments).current_dir(&self.directory).env_remove("SHADOWTEE_CONFIG");
        command
    }

    pub async fn read_output(&self, arguments: &[&str]) -> anyhow::Result<String> {
        read_output(&mut self.build_command(arguments)).await
    }

    /// Runs a command with `--json` and parses its output.
    pub async fn read_json<T: DeserializeOwned>(&self, arguments: &[&str]) -> anyhow::Result<T> {
        let output = read_output(self.build_command(arguments).arg("--json")).await?;
        serde_json::from_str(&output).with_context(|| format!("unexpected output of {arguments:?}"))
    }

    /// Replays the time range of the finished `run` against `candidate`. Returns the new run's ID.
    pub async fn replay_run(&self, run: &str, candidate: &str) -> anyhow::Result<String> {
        let arguments = ["run", "start", "--range-of", run, "--candidate", candidate, "--wait"];
        Ok(self.read_json::<serde_json::Value>(&arguments).await?["id"].to_string())
    }

    pub async fn stop(self) {
        if let Some(supervisor) = self.supervisor {
            supervisor.stop().await;
        }
    }
}

/// Fills in the template. Every version of the service gets production's addresses, and no real secret.
fn render_config(production: &Production, ports: &mut Ports) -> anyhow::Result<String> {
    // A JSON string is also a TOML string.
    let quote = |path: &Path| serde_json::to_string(path);
    let program = std::env::current_exe()?;
    let mut service = format!(
        "mounts = [{}]\nport = {}\nreadiness_path = \"/health\"",
        quote(&program)?,
        ports.get("checkout"),
    );
    let mut environment =
        production.build_environment(ports, "checkout", "payment_recorder", "sms_recorder");
    environment.insert("PROVIDER_API_KEY", "unused".into());
    for (name, value) in environment {
        service += &format!("\nenvironment.{name} = {}", json!(value));
    }

    let mut config = String::new();
    for (index, part) in include_str!("../../shadowtee.toml.template").split('@').enumerate() {
        config += &match (index % 2 == 1, part, part.strip_suffix("_port")) {
            (true, _, Some(port_name)) => ports.get(port_name).to_string(),
            (true, "program", _) => quote(&program)?,
            (true, "service", _) => service.clone(),
            (true, "database_url", _) => production.database.database_url.clone(),
            _ => part.to_owned(),
        };
    }
    Ok(config)
}

//! Starts the run that a failed start of `up` has left out.

use std::time::Duration;

use shadowtee_capture::{GenerationId, RunId};
use shadowtee_logging::print_diagnostic;
use tokio::time::sleep;

use crate::commands::options::Admin;
use crate::commands::run::{StartArguments, start_run};

const RETRY_INTERVAL: Duration = Duration::from_secs(5);

/// The cluster's newest run and generation before the first attempt.
pub struct PendingStart {
    run: Option<RunId>,
    generation: Option<GenerationId>,
}

impl PendingStart {
    pub async fn read(admin: &Admin) -> anyhow::Result<Self> {
        let run = admin.controller.list_runs().await?.iter().map(|run| run.id).max();
        let generation = admin.controller.list_generations().await?.last().map(|it| it.id);
        Ok(Self { run, generation })
    }

    /// Returns once the cluster has a new run, whoever has started it. It requests no snapshot: the snapshot node
    /// repeats a failed one within its own limits on reading production.
    pub async fn start_run_when_possible(self, admin: &Admin) {
        let try_start = async || {
            let current = Self::read(admin).await?;
            let is_ready = admin.config.database.is_none() || current.generation != self.generation;
            if current.run <= self.run && is_ready {
                let id = start_run(admin, &StartArguments::default()).await?.id;
                print_diagnostic!("Started run {id}: see `shadowtee report`.");
            }
            anyhow::Ok(current.run > self.run || is_ready)
        };
        loop {
            sleep(RETRY_INTERVAL).await;
            if try_start().await.unwrap_or(false) {
                return;
            }
        }
    }
}

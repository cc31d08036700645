//! What every handler reads from.

use std::path::PathBuf;
use std::time::Duration;

use shadowtee_capture::RunId;
use shadowtee_cluster::{ControllerClient, RunReport};
use shadowtee_config::{CompareConfig, Config};
use shadowtee_log::LogClient;
use shadowtee_report::Report;

use crate::error::PageError;
use crate::gate_cache::GateCache;

/// While a report is overdue, the shards' health is checked this often.
const HEALTH_CHECK_INTERVAL: Duration = Duration::from_secs(1);

pub struct Backend {
    pub controller: ControllerClient,
    pub log: LogClient,
    pub config_path: PathBuf,
    pub gate_cache: GateCache,
}

impl Backend {
    /// Returns `[compare]` of the configuration file as it is now.
    pub async fn load_compare_config(&self) -> Result<CompareConfig, PageError> {
        let path = self.config_path.clone();
        let result = tokio::task::spawn_blocking(move || Config::load(&path)).await;
        Ok(result.map_err(PageError::from_internal)?.map_err(PageError::from_internal)?.compare)
    }

    /// Returns the results of a run, and its report under the configuration file as it is now.
    pub async fn load_report(&self, id: RunId) -> Result<(RunReport, Report), PageError> {
        self.build_report(id, self.load_compare_config().await?).await
    }

    pub async fn build_report(
        &self,
        id: RunId,
        compare: CompareConfig,
    ) -> Result<(RunReport, Report), PageError> {
        let results = tokio::select! {
            results = self.controller.get_report(Some(id)) => results,
            error = self.wait_for_log_outage() => return Err(error),
        };
        let results = results.map_err(PageError::from_lookup)?;
        let evaluate_results = move || {
            let report = Report::new(&results, &compare);
            (results, report)
        };
        tokio::task::spawn_blocking(evaluate_results).await.map_err(PageError::from_internal)
    }

    /// The controller retries a report while a shard has no leader, and would then take the blame.
    async fn wait_for_log_outage(&self) -> PageError {
        loop {
            tokio::time::sleep(HEALTH_CHECK_INTERVAL).await;
            if let Some(error) = self.controller.find_log_outage().await {
                return error.into();
            }
        }
    }
}

//! The client of the controller.

use shadowtee_capture::GenerationId;
use shadowtee_config::Config;

use crate::*;

/// A failed call to the controller.
#[derive(Debug, thiserror::Error)]
pub enum ControllerError {
    /// The controller refused the request, for this reason.
    #[error("{0}")]
    Refused(String),
}

/// Calls the controllers' leader.
#[derive(Clone)]
pub struct ControllerClient {}

#[allow(unused_variables)]
impl ControllerClient {
    /// Creates a client for the `[controller.NAME]` nodes. It connects on first use.
    pub fn new(config: &Config) -> Result<Self, ControllerError> {
        todo!()
    }

    /// Reports an agent's health. Returns the settings if their version differs from the agent's.
    pub async fn send_agent_heartbeat(
        &self,
        heartbeat: AgentHeartbeat,
    ) -> Result<Option<VersionedSettings>, ControllerError> {
        todo!()
    }

    /// Reports a worker's health and returns its plan.
    pub async fn send_worker_heartbeat(
        &self,
        heartbeat: WorkerHeartbeat,
    ) -> Result<WorkerPlan, ControllerError> {
        todo!()
    }

    /// Returns the active settings, or `None` before the first `shadowtee apply`.
    pub async fn get_settings(&self) -> Result<Option<Settings>, ControllerError> {
        todo!()
    }

    /// Registers a complete snapshot. Refused unless it has the active fingerprint.
    pub async fn add_generation(
        &self,
        generation: Generation,
    ) -> Result<GenerationId, ControllerError> {
        todo!()
    }

    /// Returns every generation, oldest first.
    pub async fn list_generations(&self) -> Result<Vec<Generation>, ControllerError> {
        todo!()
    }

    /// Removes a generation from the catalog. Refused while a run needs it.
    pub async fn remove_generation(&self, id: GenerationId) -> Result<(), ControllerError> {
        todo!()
    }
}

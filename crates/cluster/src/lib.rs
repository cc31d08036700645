//! What nodes and the CLI exchange with the controller.
//!
//! Messages are JSON, so a field can be added with a default value.

mod client;
mod generation;
mod heartbeat;
mod progress;
pub mod protocol;
mod replicas;
mod report;
mod run;
mod settings;
mod status;
mod withdrawn_routes;

pub use client::{ControllerClient, ControllerError};
pub use generation::Generation;
pub use heartbeat::*;
pub use progress::{PartitionActivity, RunProgress};
pub use replicas::*;
pub use report::{ReportLedger, RunReport};
pub use run::*;
pub use settings::{ActivePolicy, Settings, SettingsChange};
pub use status::*;
pub use withdrawn_routes::WithdrawnRoutes;

//! Replays saved captures against a candidate and a control, and commits the verdicts.
//!
//! The `worker` follows the controller's plan and runs each `partition` on a thread of its own.
//! There a request passes these stages:
//!
//! 1. `intake` joins it with its outbound calls.
//! 2. The `session_table` puts it into a session. After a failover, `history` finds the session's
//!    earlier requests, which are executed again.
//! 3. The `scheduler` starts it when its session's previous request has been answered.
//! 4. The `concurrent` replay of the session's generation sends it to both sides, among others. If
//!    they did what production did, it is a match.
//! 5. Otherwise the `exclusive` stage executes it alone, until its rounds decide the verdict.
//! 6. The verdict is committed with the cursor, under the partition's epoch.
//!
//! `intake`, `session_table`, `scheduler`, the pool of unowned effects and the search for a state do
//! no I/O and read no clock.

mod allocator;
mod background;
mod cleared_booleans;
mod concurrent;
mod content_coding;
mod context;
mod credentials;
mod debug;
mod error;
mod exclusive;
mod experiment;
mod gaps;
mod generations;
mod history;
mod host;
mod http_client;
mod instance;
mod intake;
mod partition;
mod patches;
mod policy_history;
mod processors;
mod recordings;
mod request;
mod routes;
mod rpc;
mod run_log;
mod scheduler;
mod session;
mod session_table;
mod slow_calls;
mod stub_writes;
mod values;
mod worker;

pub use crate::credentials::KeyGenerationError;
pub use crate::debug::{RequestResult, SessionReplay, SessionSelector, replay_session};
pub use crate::error::ReplayError;
pub use crate::experiment::{ExperimentRunner, InputChanges};
use crate::host::Host;
pub use crate::instance::store::*;
pub use crate::worker::run_worker;

//! Replays saved captures against a candidate and a control, and commits the verdicts.
//!
//! The `worker` follows the controller's plan and runs each `partition` on a thread of its own.
//! There a request passes these stages:
//!
//! 1. `intake` joins it with its outbound calls.
//! 2. The `session_table` puts it into a session. After a failover, `history` finds the session's
//!    earlier requests, which are executed again.
//! 3. The `scheduler` starts it when its session's previous request has been answered.
//! 4. The `environment` of the session's generation sends it to both sides and answers their calls.
//!    `correlation` finds the request and the recording of a call without context.
//! 5. When its call window has closed, `attribution` supplies its rows and it gets a verdict.
//! 6. The verdict is committed with the cursor, under the partition's epoch.
//!
//! `intake`, `session_table`, `scheduler`, `correlation` and `attribution` do no I/O and read no clock.

mod allocator;
mod attribution;
mod content_coding;
mod context;
mod correlation;
mod credentials;
mod debug;
mod environment;
mod error;
mod gaps;
mod generations;
mod history;
mod host;
mod http_client;
mod intake;
mod partition;
mod run_log;
mod scheduler;
mod serial;
mod session;
mod session_table;
mod stall;
mod worker;

pub use crate::credentials::KeyGenerationError;
pub use crate::debug::{SessionReplay, SessionSelector, replay_session};
pub use crate::error::ReplayError;
use crate::host::Host;
pub use crate::serial::RequestResult;
pub use crate::worker::run_worker;

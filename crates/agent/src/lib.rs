//! The process on a gateway host that drains the tees, masks their captures and appends them to the
//! log. Killing, pausing or starving it cannot affect users.
//!
//! Everything that it must not forget is in each tee's shared memory, so a restarted agent accounts
//! for every request exactly once.

mod agent;
mod attempts;
mod clock;
mod control;
mod downtime;
mod encoder;
mod every_shard;
mod exited_tees;
mod gateways;
mod hardening;
mod large;
mod outbox;
mod producer;
mod queues;
mod report;
mod routing;
mod sampler;
#[allow(unsafe_code)]
mod scheduling;
mod sender;
mod shedding;

pub use crate::agent::{Agent, AgentError};
pub use crate::hardening::{harden_process, lower_thread_priority, protect_memory};
pub use crate::sampler::TeeSampler;

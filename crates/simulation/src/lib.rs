//! A seeded, deterministic simulator for the production `rpc` and `replication` code. Only tests
//! depend on it.
//!
//! Each host has its own Tokio runtime with a virtual clock. One thread steps all of them, so a
//! host can be paused, killed or given a wrong clock, and a seed determines the whole run.

mod disk;
mod entropy;
mod faults;
mod network;
mod seeds;
mod world;

pub use crate::faults::FaultInjector;
pub use crate::seeds::{find_failing_seed, run_seeds};
pub use crate::world::{HostContext, World};

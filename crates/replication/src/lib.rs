//! Replicated state machines: many Raft groups in one process, on a checksummed segment store.
//!
//! A process creates one [`Node`], adds its methods to the RPC router, and starts a [`Group`] for
//! each state machine. The Raft log doubles as the user's data store: committed entries can be read
//! by index, and are deleted only by [`Group::purge_before`].

pub mod admin;
mod applier;
mod backfill;
pub mod disk;
mod error;
mod group;
mod identity;
mod leadership;
mod log_repair;
mod log_storage;
mod membership;
mod node;
mod options;
mod peer;
mod proposals;
mod protocol;
mod rejoin;
mod removal;
mod replica;
mod service;
mod snapshot_transfer;
mod space;
mod startup;
mod state_machine;
mod status;
mod store;
mod supervisor;
mod types;
mod vm_generation;

pub use crate::error::{MembershipError, ProposeError, ReadError, StartError};
pub use crate::group::{Group, LogEntry, MAX_COMMAND_BYTES, Proposal};
pub use crate::identity::GroupIdentity;
pub use crate::node::Node;
pub use crate::options::GroupOptions;
pub use crate::space::SpaceAllocation;
pub use crate::state_machine::{ExternalStorage, RestoreError, StateMachine};
pub use crate::status::{GroupStatus, Leadership, Member, MemberStatus, ReplicaPhase};
pub use crate::vm_generation::VmGeneration;

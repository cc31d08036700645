//! Private, writable branches of the past states of one PostgreSQL server.
//!
//! The server loads an extension, which this crate embeds. An [`Extension`] installs it and passes
//! connections to the server, and a [`Branch`] controls one branch, mostly through shared memory.
//! `docs/branches.md` describes the behavior.

mod branch;
mod costs;
mod error;
mod extension;
mod handover;
#[path = "../extension/layout.rs"]
#[allow(dead_code, reason = "the extension uses the rest")]
mod layout;
mod memory;
mod self_test;
mod summary;
mod transaction;
mod version;

pub use crate::branch::{Branch, SplitView, StateId, View};
pub use crate::costs::StatementCost;
pub use crate::error::{BranchError, Result};
pub use crate::extension::{Extension, SERVER_SETTINGS, install};
pub use crate::layout::{FallbackReason, RESERVED_VALUE};
pub use crate::self_test::run_self_test;
pub use crate::summary::{Fallback, SequenceDraw, Summary};
pub use crate::transaction::{Change, Notification, Transaction};
pub use crate::version::ServerVersion;

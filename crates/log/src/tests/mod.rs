//! Tests of the state machine, the index and the ledger together, without a network or a clock.

mod append;
mod client;
mod clock;
mod clock_overload;
mod drops;
mod gaps;
mod index;
mod known_issues;
mod ledger;
pub(crate) mod replica;
mod replicated;
mod runs;
mod simulation;
pub(crate) mod slow_leader;
mod split;
mod tier;

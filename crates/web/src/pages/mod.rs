//! One module per page. All captured text passes through maud, which escapes it.

mod acceptances;
pub mod confirmation;
pub mod difference;
mod ledger;
pub mod nodes;
pub mod overview;
mod progress;
mod replay;
pub mod request;
pub mod runs;
pub mod search;
mod session;

//! One module per page. All captured text passes through maud, which escapes it.

pub mod difference;
pub mod nodes;
pub mod overview;
pub mod runs;
mod session;

//! The production process's end.

mod admission;
mod baggage;
mod control;
mod cookie;
mod copy;
mod open_copies;
mod ring;
mod rotation;
mod session;
mod tee;

pub use baggage::must_keep_baggage;
pub use control::get_kill_switch_path;
pub use copy::{CopyOutcome, ExchangeCopy};
pub use session::find_previous_session;
pub use tee::{Direction, RequestHead, Tee, TeeOptions};

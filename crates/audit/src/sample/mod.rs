//! Sources of example traffic.

mod har;
mod live;
mod openapi;

pub use har::read_har;
pub use live::record_live_samples;
pub use openapi::read_openapi;
pub(crate) use openapi::{ENUM_PLACEHOLDER, TEXT_PLACEHOLDER};
use shadowtee_capture::Exchange;
use shadowtee_masking::Direction;

/// One unmasked exchange.
pub struct Sample {
    pub(crate) direction: Direction,
    /// The path template, if the source declares one. Its values are then placeholders.
    pub(crate) template: Option<String>,
    pub(crate) exchange: Exchange,
}

//! Sources of example traffic.

mod har;
mod live;
mod openapi;

pub use har::read_har;
pub use live::record_live_samples;
pub(crate) use openapi::ENUM_PLACEHOLDER;
pub use openapi::read_openapi;
use shadowtee_capture::Exchange;
use shadowtee_masking::Direction;

/// One unmasked exchange.
pub struct Sample {
    pub(crate) direction: Direction,
    /// The path template, if the source declares one. Its values are then placeholders.
    pub(crate) template: Option<String>,
    pub(crate) exchange: Exchange,
}

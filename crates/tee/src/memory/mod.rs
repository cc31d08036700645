//! The shared memory of one tee process.

mod layout;
#[allow(unsafe_code)]
mod segment;

pub use layout::AGENT_REGION_BYTES;
pub(crate) use layout::{CHUNK_BYTES, Descriptor, LAYOUT_VERSION, MAX_CONFIG_BYTES};
pub use segment::AgentRegion;
pub(crate) use segment::Segment;

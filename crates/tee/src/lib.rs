//! The only shadowtee code on the user path, and the agent's end of it.
//!
//! A production process creates a [`Tee`] and streams each exchange through an [`ExchangeCopy`]
//! into shared memory. No method of either takes a lock, waits, makes a system call or unwinds:
//! when there is no room, the copy is dropped and counted.
//!
//! The agent, a separate process, accepts tees with a [`TeeListener`] and reads each one's captures
//! and counters with a [`TeeReader`]. Either process may die without the other losing a count.

mod clock;
mod consumer;
mod counter_file;
mod counters;
mod dropped;
mod frame;
mod handshake;
mod log_event;
mod memory;
mod producer;
mod shed;
mod swap;
pub mod tower;

pub use clock::read_monotonic_clock;
pub use consumer::{ConfigWriter, Cursor, TeeListener, TeeReader};
pub use counter_file::{CounterFile, CounterRecord};
pub use counters::{TeeCounters, TrafficCounters};
pub use dropped::DroppedRequest;
pub use frame::is_hop_by_hop;
pub use memory::{AGENT_REGION_BYTES, AgentRegion};
pub use producer::{
    CopyOutcome, Direction, ExchangeCopy, RequestHead, Tee, TeeOptions, find_previous_session,
    get_kill_switch_path, must_keep_baggage,
};
pub use shed::ShedController;
pub use swap::{SWAP_REMEDY, can_swap};

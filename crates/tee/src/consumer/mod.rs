//! The agent's end. Nothing here blocks.

mod decode;
mod listener;
mod reader;

pub use listener::TeeListener;
pub use reader::{ConfigWriter, Cursor, TeeReader};

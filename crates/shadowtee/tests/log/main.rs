//! The capture path with real processes: tees, agents, three log nodes and a controller.

mod agreement;
mod clocks;
mod cluster;
mod crashes;
mod gaps;
mod gateway;
mod large;
mod membership;
mod reads;
mod storage;
mod swap;
mod traffic;

//! The capture path with real processes: tees, agents, three log nodes and a controller.

#![allow(clippy::print_stdout, clippy::print_stderr, reason = "a test")]

mod agreement;
mod clocks;
mod cluster;
mod crashes;
mod exits;
mod fault_costs;
mod files;
mod gaps;
mod gateway;
mod large;
mod membership;
mod object_server;
mod reads;
mod restored_controller;
mod rotation;
mod splits;
mod storage;
mod swap;
mod tiering;
mod traffic;

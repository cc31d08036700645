//! Workers as real processes, replaying what a real gateway captured.

#![allow(clippy::print_stdout, clippy::print_stderr, reason = "a test")]

mod calls;
mod cluster;
mod failover;
mod fixture;
mod gaps;
mod kafka;
mod large;
#[path = "../sandbox/oci_layout.rs"]
mod oci_layout;
mod order;
mod problems;
mod report_lines;
mod reports;
mod verdicts;

//! Setting up, running and removing a cluster from the command line.

#![allow(clippy::print_stdout, clippy::print_stderr, reason = "a test")]

mod cluster;
mod configuration;
mod controllers;
mod layers;

use std::path::Path;
use std::process::Command;

fn build_command(directory: &Path, arguments: &[&str]) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_shadowtee"));
    command.args(arguments).current_dir(directory).env_remove("SHADOWTEE_CONFIG");
    command
}

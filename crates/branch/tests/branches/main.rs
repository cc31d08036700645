//! Runs the extension in real servers.
//!
//! Each test uses the system's releases and the one in `.tools`. `POSTGRES_BIN_DIRECTORIES`, a list
//! like `PATH`, replaces them.

mod connections;
mod costs;
mod executions;
mod functions;
mod fuzzer;
mod installation;
mod isolation;
mod server;
mod states;

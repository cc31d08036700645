//! Snapshots, overlays and shadow databases, with real PostgreSQL, Redis and Valkey servers.

#![allow(clippy::print_stdout, clippy::print_stderr, reason = "a test")]

mod change_log;
mod changes;
mod clock_and_idle;
#[allow(dead_code, reason = "the replay tests use the rest")]
#[path = "../replay/cluster.rs"]
mod cluster;
mod commands;
mod conformance;
mod divergence;
mod durable_copies;
mod equal_inputs;
mod fallbacks;
mod false_values;
mod fetch;
mod fixture;
mod follower;
mod generations;
mod migrations;
mod overlays;
mod planted_values;
mod policy;
mod poolers;
mod production;
mod production_conflicts;
mod random_migrations;
mod redis_effects;
mod redis_fixture;
mod redis_snapshots;
mod reexecution;
mod replicas;
mod row_writer;
mod run_fixture;
mod samples;
mod schema_changes;
mod schemas;
mod snapshots;
mod standby_sources;
mod states;
mod store_runs;
mod takeover;

//! Snapshots, overlays and shadow databases, with real PostgreSQL servers.

mod changes;
mod commands;
mod fetch;
mod fixture;
mod follower;
mod overlays;
mod policy;
mod production;
mod schemas;
mod snapshots;

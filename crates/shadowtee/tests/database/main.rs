//! Snapshots, overlays and shadow databases, with real PostgreSQL servers.

mod changes;
mod fixture;
mod policy;
mod production;
mod schemas;

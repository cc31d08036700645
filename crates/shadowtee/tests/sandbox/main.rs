//! The sandbox and its interceptor, with real processes.
//!
//! These tests need root: they create network namespaces for their canary servers, and repeat
//! their checks as an ordinary user.

mod canaries;
mod cgroups;
mod clock;
mod containment;
mod exec;
mod idle;
mod image;
mod interception;
mod limits;
mod oci_layout;
mod postgres;
mod service;
mod support;
mod timers;

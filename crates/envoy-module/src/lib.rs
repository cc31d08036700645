//! The tee as an HTTP filter in an Envoy dynamic module. `deploy/envoy/envoy.yaml` shows its use.
//!
//! Every hook tells Envoy to continue, and catches its own panics: the filter can lose a copy, but
//! never pauses, buffers or fails a request.

#[allow(unsafe_code)]
mod abi;
mod config;
mod filter;
#[allow(unsafe_code)]
mod hooks;

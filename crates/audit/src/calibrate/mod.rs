//! Finds the tokenized inputs that a policy could keep, and prepares the replay that tests that.

mod candidates;
mod trial;

pub use candidates::{Candidate, InputField, list_candidates};
pub use trial::{Trial, keep_fields};

//! Whole sessions through the public API.

mod calls;
mod causes;
mod divergence;
mod documents;
mod identifiers;
mod masking;
mod responses;
mod rows;
mod support;

//! Whole sessions through the public API.

mod calls;
mod causes;
mod divergence;
mod documents;
mod effects;
mod identifiers;
mod masking;
mod noise;
mod responses;
mod rows;
mod rules;
mod support;
mod writes;

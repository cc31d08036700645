//! Whole sessions through the public API.

mod calls;
mod causes;
mod clean_rounds;
mod constants;
mod divergence;
mod documents;
mod effects;
mod evidence;
mod generated_services;
mod identifiers;
mod known_issues;
mod maps;
mod masking;
mod noise;
mod races;
mod random_parts;
mod responses;
mod rows;
mod rules;
mod spellings;
mod support;
mod times;
mod writes;

//! Decides whether the candidate did what production did: response, outbound calls and rows.
//!
//! This crate does no I/O and reads no clock. For each request of a session, in order, the caller:
//!
//! 1. sends what [`Comparator::rewrite_request`] returns;
//! 2. calls [`Comparator::compare_responses`], which learns generated identifiers, so that the
//!    session's next request can start;
//! 3. calls [`Comparator::finish`] when the request's call window has closed.
//!
//! Each channel is decoded into trees. A two-way walk lists where a side differs from its
//! reference, and a three-way judgement decides which of those differences are the candidate's.

mod body;
mod cause;
mod channel;
mod comparator;
mod divergence;
mod document;
mod evidence;
mod findings;
mod identifier;
mod input;
mod judge;
mod pairing;
mod replay_delay;
mod rules;
mod selector;
mod text;
mod timestamp;
mod value;
mod walk;

pub use body::{DecodeError, Format};
pub use channel::get_idempotency_key;
pub use comparator::{Comparator, PendingComparison};
pub use document::{Document, compare_documents};
pub use identifier::{SessionState, echo_generated_values, is_quantity_name, split_name};
pub use input::{
    CallAnswer, Caveats, Effects, NoMasking, ObservedCall, Production, Reply, Sides, TextMasker,
    format_route, is_safe_method,
};
pub use rules::{matches_pattern, rule_applies};
pub use timestamp::to_unix_seconds;

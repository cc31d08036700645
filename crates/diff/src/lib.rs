//! Decides whether the candidate did what production did: response, outbound calls, rows and
//! writes to other stores.
//!
//! This crate does no I/O and reads no clock. Every comparison is between two executions (`pair`),
//! and yields the deviations that masking, known identifiers and rules do not explain. The `profile`
//! then removes those in fields where the control has been measured to vary.
//!
//! Each request gets a [`Reexecution`], which asks for [`Round`]s until `decision` has a verdict.

mod body;
mod cause;
mod channel;
mod clearing;
mod comparator;
mod constant_time;
mod decision;
mod deviation;
mod differences;
mod document;
mod escape;
mod evidence;
mod false_fields;
mod identifier;
mod input;
mod key_coincidence;
mod map_entries;
mod own_values;
mod pair;
mod pairing;
mod profile;
mod race;
mod reexecution;
mod regressions;
mod round;
mod rules;
mod scope;
mod selector;
mod text;
mod timestamp;
mod token_terms;
mod unowned;
mod value;
mod walk;
mod write;

pub use body::{DecodeError, Format};
pub use channel::{
    CALL_ENCODING, INVALID_SIGNATURE, OwnColumn, OwnRow, OwnRows, RowDifference,
    UNACCEPTED_ENCODING, UNRETRYABLE_ERROR, VERIFIED_SIGNATURE, format_table_name,
    get_idempotency_key,
};
pub use comparator::{Comparator, RunTraits};
pub use decision::Repetition;
pub use document::{Document, compare_documents};
pub use identifier::{KeyMap, SessionState, echo_generated_values, is_quantity_name, split_name};
pub use input::{
    CallAnswer, Effect, MIN_REPLAYED_LATENCY, NoMasking, Observation, ObservedCall, Production,
    Sides, TextMasker, format_route, is_safe_method,
};
pub use pair::decode_jwt_claims;
pub use profile::SharedProfile;
pub use race::{ExcusedFields, RaceAnalysis, Trial};
pub use reexecution::{Caveat, Measuring, PathSamples, Reexecution, ReplacedExecution};
pub use round::{
    EffectSelection, OTHER_PATH_DISTANCE, OTHER_STATUS_DISTANCE, Round, RowAgreement,
    SessionIdentifiers,
};
pub use rules::{escape_pattern, matches_pattern, rule_applies};
pub use timestamp::to_unix_seconds;
pub use write::{StoreWrite, WriteValue};

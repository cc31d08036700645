//! Masks captures and database values: the same key and policy give the same tokens everywhere.
//!
//! `token` maps a value to its token, `policy` maps a field to its action, and `format` finds the
//! fields of a message. `docs/masking.md` describes all three.

mod cache;
mod column;
mod detect;
mod error;
mod fields;
mod format;
mod inspect;
pub mod jwt;
mod key;
mod masker;
mod names;
mod policy;
pub mod signature;
mod token;
mod walker;

pub use column::{ColumnMasker, ColumnType, format_table_name};
pub use detect::has_sensitive_value;
pub use error::MaskError;
pub use fields::{FieldSample, UnclassifiedField, scrub_key};
pub use format::coding::{MAX_BODY_BYTES, decode_content};
pub use inspect::{RuleUsage, UnusedRule, find_unmasked_values};
pub use key::{Key, KeyError};
pub use masker::{MaskedCapture, Masker};
pub use names::{is_secret_name, is_sensitive_name, may_be_personal};
pub use policy::{Action, Direction, Policy, format_selector};
pub use token::{REDACTED_TEXT, is_uuid, redact_text, split_words};

//! Masks captures and database values: the same key and policy give the same tokens everywhere.
//!
//! `token` maps a value to its token, `policy` maps a field to its action, and `format` finds the
//! fields of a message. `docs/masking.md` describes all three.

mod arguments;
mod budget;
mod cache;
mod cleared_booleans;
mod column;
mod declared_hosts;
mod detect;
mod environment;
mod error;
mod fields;
mod flags;
mod format;
mod generalize;
mod inspect;
pub mod jwt;
mod key;
mod letter_model;
mod masker;
mod names;
mod owners;
mod passwords;
mod policy;
mod postcode;
mod redis;
mod safe_values;
mod sensitivity;
pub mod signature;
mod text_filter;
mod token;
mod vocabulary;
mod walker;

pub use arguments::{hide_encrypted_arguments, list_secret_arguments};
pub use budget::CaptureLimits;
pub use column::{ColumnMasker, ColumnType, format_table_name, qualify_schema};
pub use declared_hosts::DeclaredHosts;
pub use detect::has_sensitive_value;
pub use environment::{EnvironmentSecrets, hide_environment};
pub use error::MaskError;
pub use fields::{FieldSample, SampledFields, UnclassifiedField, scrub_key};
pub use format::coding::{MAX_BODY_BYTES, decode_content};
pub use format::json_reader::substitute_lone_surrogates;
pub use generalize::exceeds_degrees;
pub use inspect::{RuleUsage, UnusedRule, find_unmasked_values};
pub use key::{Key, KeyError};
pub use masker::{MaskedCapture, Masker};
pub use names::{
    has_only_state_words, is_common_name, is_dictionary_label, is_dictionary_name, is_plain_name,
    is_secret_name, may_be_proper_name, names_people,
};
pub use owners::{classify_route, classify_section, classify_table};
pub use passwords::{hash_redacted_password, is_redacted_password_hash};
pub use policy::version::ALGORITHM_VERSION;
pub use policy::{Action, Direction, Policy, PolicyChange, format_selector};
pub use postcode::{has_postcode_format, is_keyed_by_postcodes, is_postcode_key};
pub use redis::RedisKeyMasker;
pub use safe_values::{fits_kind, has_precise_number, identifies_person, is_time};
pub use sensitivity::{SafeKind, Sensitivity, classify_path, find_safe_kind, is_label};
pub use text_filter::{MaskedText, TextFilter};
pub use token::{REDACTED_TEXT, is_symbol, is_uuid, redact_text, split_words};
pub use vocabulary::split_name_words;

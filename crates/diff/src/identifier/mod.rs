//! Generated identifiers: how they are learned, remembered and rewritten.

mod equality;
mod json_rpc;
mod keys;
mod learn;
mod moved;
mod name;
mod relations;
mod rewrite;
mod session;
mod shape;

pub(crate) use self::equality::is_equal_modulo_terms;
pub(crate) use self::json_rpc::{echo_call_ids, renumber_calls};
pub use self::keys::KeyMap;
pub(crate) use self::learn::{learn_identifiers, names_new_resource};
pub(crate) use self::moved::{MovedKeys, split_formatted_key};
pub(crate) use self::name::{FieldName, Namespace};
pub use self::name::{is_quantity_name, split_name};
pub(crate) use self::relations::ValueRelations;
pub use self::rewrite::echo_generated_values;
pub(crate) use self::rewrite::{AliasStatistics, Rewriter, mark_coincidences};
pub(crate) use self::session::NewMapping;
pub use self::session::SessionState;
pub(crate) use self::shape::{
    Generated, are_independent, is_identifier_key, is_opaque, looks_random,
};

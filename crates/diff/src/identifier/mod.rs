//! Generated identifiers: how they are recognized, remembered and rewritten.

mod equality;
mod name;
mod reuse;
mod rewrite;
mod session;
mod shape;

pub(crate) use self::name::{FieldName, Namespace};
pub use self::name::{is_quantity_name, split_name};
pub(crate) use self::reuse::RecentValues;
pub use self::rewrite::echo_generated_values;
pub(crate) use self::rewrite::{AliasStatistics, Rewriter, mark_coincidences};
pub(crate) use self::session::NewMapping;
pub use self::session::SessionState;
pub(crate) use self::shape::{
    Generated, MIN_SHADOW_OFFSET, are_independent, is_identifier_key, is_opaque, looks_random,
};

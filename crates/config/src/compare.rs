//! The rules of the comparison.

use serde::{Deserialize, Serialize};

/// `[compare]`
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct CompareConfig {}

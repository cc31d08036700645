//! Names the files of the change log.

use std::fmt;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use shadowtee_capture::Timestamp;

use super::CHANGES_DIRECTORY;

/// One file of a database's change log. It displays as `TIMESTAMP[_INDEX][-DATABASE]`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Segment {
    /// That of the generation whose later transactions it has.
    pub timestamp: Timestamp,
    /// By how much its writer's epoch exceeds that of the writer of the generation's first segment. So no
    /// two writers use one name.
    pub index: u64,
    /// The `NAME` of a named database.
    pub database: Option<String>,
}

impl Segment {
    pub(in crate::store) fn parse(name: &str) -> Option<Self> {
        let (numbers, database) =
            name.split_once('-').map_or((name, None), |(numbers, it)| (numbers, Some(it.into())));
        let (timestamp, index) = numbers.split_once('_').unwrap_or((numbers, "0"));
        let (timestamp, index) = (Timestamp(timestamp.parse().ok()?), index.parse().ok()?);
        (!name.contains('.')).then_some(Self { timestamp, index, database })
    }

    /// Returns the path in a store's directory.
    pub(super) fn get_path(&self) -> PathBuf {
        Path::new(CHANGES_DIRECTORY).join(self.to_string())
    }

    /// Returns the name of the replicated file.
    pub(in crate::store) fn format_replica_name(&self) -> String {
        format!("{self}.changes")
    }

    pub(super) fn with_index(&self, index: u64) -> Self {
        Self { index, ..self.clone() }
    }
}

impl fmt::Display for Segment {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}", self.timestamp.0)?;
        if self.index > 0 {
            write!(formatter, "_{}", self.index)?;
        }
        self.database.iter().try_for_each(|name| write!(formatter, "-{name}"))
    }
}

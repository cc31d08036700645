//! What a side did that no verdict covers.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use shadowtee_capture::define_reasons;

use crate::Side;
use crate::bounded_map::{MAX_KEY_COUNT, get_entry};

/// Precedes the route in the name of an [`UncomparedKind::UnownedWrite`] that is a leak of connections.
pub const LEAKED_CONNECTION_PREFIX: &str = "a database connection left open by ";

define_reasons! {
    /// A kind of effect that fails the release gate unless it is waived.
    UncomparedKind {
        /// Bytes sent to an `egress.service`, named by that service.
        ServiceTraffic = "service_traffic",
        /// Row changes that belong to no request, named by their table.
        UnownedRows = "unowned_rows",
        /// Outbound calls that belong to no request, named by their method and route.
        UnownedCall = "unowned_call",
        /// DDL statements that the running service executed, named by their command and object.
        SchemaChange = "schema_change",
        /// A migration's change to a schema object that already existed.
        MigrationSchema = "migration_schema",
        /// A migration's changes to the rows of a table that already existed, named by the table.
        MigrationData = "migration_data",
        /// Store writes that belong to no request, named by their source, operation and target.
        UnownedWrite = "unowned_write",
        /// A `false` that masking also writes for `true`, named by its route and selector, or its column.
        ClearedBoolean = "cleared_boolean",
        /// Rows written to a table with a constraint that the snapshot does not enforce, named by the table.
        UnenforcedConstraint = "unenforced_constraint",
        /// Calls to a telemetry stub, named by its URL. The declaration of the stub is their waiver.
        Telemetry = "telemetry",
        /// Pairs of requests that change rows, on a route without a successful race check, named by the route.
        UncheckedRace = "unchecked_race",
    }
}

/// Counts of uncompared effects by side, kind and name.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct UncomparedEffects(BTreeMap<Side, BTreeMap<UncomparedKind, BTreeMap<String, u64>>>);

impl UncomparedEffects {
    /// Every worker repeats a migration, so its effects keep their highest count. Others are summed.
    pub(crate) fn add(&mut self, side: Side, kind: UncomparedKind, name: &str, count: u64) {
        if count == 0 {
            return;
        }
        let names = self.0.entry(side).or_default().entry(kind).or_default();
        let total = get_entry(names, name, MAX_KEY_COUNT);
        *total = match kind {
            UncomparedKind::MigrationSchema | UncomparedKind::MigrationData => count.max(*total),
            _ => count + *total,
        };
    }

    /// Iterates over the side, kind, name and count of each effect, in that order.
    pub fn iter(&self) -> impl Iterator<Item = (Side, UncomparedKind, &str, u64)> {
        self.0.iter().flat_map(|(&side, kinds)| {
            kinds.iter().flat_map(move |(&kind, names)| {
                names.iter().map(move |(name, &count)| (side, kind, name.as_str(), count))
            })
        })
    }
}

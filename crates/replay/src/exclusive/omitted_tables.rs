//! The tables whose changes a lane does not apply, because the candidate's migrated schema refuses them.
//!
//! Both sides keep them as the generation has them, and still follow all other tables.

use std::collections::BTreeSet;

use shadowtee_capture::TableSchema;
use shadowtee_database::LoggedTransaction;

use crate::instance::store::PostgresqlStore;
use crate::values::{ValueHash, Values};

const MAX_VALUE_COUNT: usize = 1 << 18;

/// Each by its schema and name.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct OmittedTables(BTreeSet<(String, String)>);

fn is_table((schema, name): &(String, String), table: &TableSchema) -> bool {
    (schema, name) == (&table.schema, &table.name)
}

fn retain_changes(transactions: &mut [LoggedTransaction], test: impl Fn(&TableSchema) -> bool) {
    for transaction in transactions {
        transaction.changes.retain(|change| test(&change.row.table));
    }
}

impl OmittedTables {
    /// Applies `transactions` table by table, and returns those that `database` refuses. It is then in
    /// none of production's states.
    pub(super) async fn find_refused(
        database: &PostgresqlStore,
        transactions: &[LoggedTransaction],
    ) -> Self {
        let tables = transactions.iter().flat_map(|it| &it.changes).map(|change| &change.row.table);
        let mut refused = Self::default();
        for name in BTreeSet::from_iter(tables.map(|it| (it.schema.clone(), it.name.clone()))) {
            let mut transactions = transactions.to_vec();
            retain_changes(&mut transactions, |table| is_table(&name, table));
            if database.apply_logged(&transactions).await.is_err_and(|it| it.is_schema_conflict()) {
                refused.0.insert(name);
            }
        }
        refused
    }

    pub(super) fn add_tables(&mut self, other: Self) {
        for (schema, name) in other.0.difference(&self.0) {
            tracing::warn!(
                "lanes omit production's changes of {schema}.{name}, which the candidate's schema refuses"
            );
        }
        self.0.extend(other.0);
    }

    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(super) fn contains(&self, table: &TableSchema) -> bool {
        self.0.iter().any(|name| is_table(name, table))
    }
}

/// The identifiers in the latest changes that a lane has omitted, in a newer and an older half.
#[derive(Default)]
pub(super) struct OmittedValues([foldhash::HashSet<ValueHash>; 2]);

impl OmittedValues {
    pub fn remove_changes(
        &mut self,
        tables: &OmittedTables,
        transactions: &mut [LoggedTransaction],
    ) {
        let rows = transactions.iter().flat_map(|it| &it.changes).map(|change| &change.row);
        for row in rows.filter(|row| tables.contains(&row.table)) {
            if self.0[0].len() >= MAX_VALUE_COUNT {
                self.0[1] = std::mem::take(&mut self.0[0]);
            }
            let mut values = Values::default();
            values.add_rows([row].into_iter());
            self.0[0].extend(values.iter());
        }
        retain_changes(transactions, |table| !tables.contains(table));
    }

    pub fn intersects(&self, values: &Values) -> bool {
        values.iter().any(|hash| self.0.iter().any(|hashes| hashes.contains(&hash)))
    }
}

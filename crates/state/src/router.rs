//! Finds the database of one server to which a transaction of the merged change log belongs.

use std::sync::Arc;

use shadowtee_database::{DatabaseImage, LoggedTransaction};
use shadowtee_masking::qualify_schema;

/// An index is that of a database in its server. `None` stands for a database of another server.
#[derive(Clone)]
pub(crate) struct DatabaseRouter {
    /// The schema prefix of each followed database that has a name, and its index.
    named: Vec<(String, Option<usize>)>,
    unnamed: Option<usize>,
}

impl DatabaseRouter {
    pub fn new(image: &DatabaseImage) -> Self {
        let find_index = |name: Option<&str>| image.list_database_names().position(|it| it == name);
        let names = image.list_followed_names().into_iter().flatten();
        let named = names.map(|name| (qualify_schema(&name, ""), find_index(Some(&name))));
        Self { named: named.collect(), unnamed: find_index(None) }
    }

    /// A transaction has no change if the reader has left out those of its database.
    pub fn find_database(&self, transaction: &LoggedTransaction) -> Option<usize> {
        let schema = &transaction.changes.first()?.row.table.schema;
        let named = self.named.iter().find(|(prefix, _)| schema.starts_with(prefix));
        named.map_or(self.unnamed, |(_, index)| *index)
    }

    /// Splits `transactions` wherever the database changes.
    pub fn split_by_database<'a>(
        &self,
        transactions: &'a [Arc<LoggedTransaction>],
    ) -> Vec<(Option<usize>, &'a [Arc<LoggedTransaction>])> {
        let runs = transactions.chunk_by(|a, b| self.find_database(a) == self.find_database(b));
        runs.map(|run| (self.find_database(&run[0]), run)).collect()
    }
}

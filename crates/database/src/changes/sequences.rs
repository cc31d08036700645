//! Tells the values that a sequence produced from those that the service supplied.

use std::collections::HashMap;
use std::ops::RangeInclusive;

use shadowtee_capture::TableSchema;
use tokio_postgres::Client;
use tokio_postgres::types::Type;

use crate::error::{Result, SqlContext};

const POSITIONS_QUERY: &str = "SELECT seqrelid, pg_sequence_last_value(seqrelid) \
    FROM pg_sequence JOIN pg_class ON oid = seqrelid WHERE relpersistence <> 't'";
const POSITION_QUERY: &str =
    "SELECT pg_sequence_last_value(seqrelid) FROM pg_sequence WHERE seqrelid = $1";

/// A column that a sequence fills.
pub(super) struct SequenceColumn {
    pub name: String,
    pub sequence_id: u32,
    increment: i64,
    start_value: i64,
}

/// What the sequences of one database have produced since its change stream was opened.
pub(super) struct Sequences {
    /// The last value of each sequence at that time.
    initial_values: HashMap<u32, i64>,
    /// The last known value of each, and the `transaction_count` at which it was read.
    last_values: HashMap<u32, (i64, u64)>,
    transaction_count: u64,
}

pub(super) async fn read_sequence_columns(
    client: &Client,
    table: &TableSchema,
) -> Result<Vec<SequenceColumn>> {
    let rows = client.query(include_str!("sequences.sql"), &[&table.schema, &table.name]).await;
    let rows = rows.describe_sql(format_args!("read the sequences of {}", table.name))?;
    let columns = rows.iter().map(|row| SequenceColumn {
        name: row.get(0),
        sequence_id: row.get(1),
        increment: row.get(2),
        start_value: row.get(3),
    });
    Ok(columns.collect())
}

impl Sequences {
    pub(super) async fn read(client: &Client) -> Result<Self> {
        let rows = client.query(POSITIONS_QUERY, &[]).await.describe_sql("read the sequences")?;
        let values = rows.iter().filter_map(|row| Some((row.get(0), row.get::<_, Option<_>>(1)?)));
        let initial_values = values.collect();
        Ok(Self { initial_values, last_values: HashMap::new(), transaction_count: 0 })
    }

    pub(super) fn end_transaction(&mut self) {
        self.transaction_count += 1;
    }

    /// Whether the sequence of `column` has produced `value`, which the current transaction wrote.
    /// It reads a sequence at most once for each transaction, and not for consecutive values.
    pub(super) async fn has_produced(
        &mut self,
        client: &Client,
        column: &SequenceColumn,
        value: i64,
    ) -> Result<bool> {
        let initial_value = self.initial_values.get(&column.sequence_id).copied();
        let is_produced = |last_value| {
            let position = i128::from(value) * i128::from(column.increment.signum());
            column.get_produced_range(initial_value, last_value).contains(&position)
        };
        if let Some((last_value, read_at)) = self.last_values.get_mut(&column.sequence_id) {
            if *read_at == self.transaction_count || is_produced(*last_value) {
                return Ok(is_produced(*last_value));
            }
            if last_value.checked_add(column.increment) == Some(value)
                && Some(*last_value) != initial_value
            {
                *last_value = value;
                return Ok(true);
            }
        }
        let row = client.query_typed_opt(POSITION_QUERY, &[(&column.sequence_id, Type::OID)]).await;
        let row = row.describe_sql(format_args!("read the sequence of {}", column.name))?;
        let Some(last_value) = row.and_then(|row| row.get(0)) else { return Ok(false) };
        self.last_values.insert(column.sequence_id, (last_value, self.transaction_count));
        Ok(is_produced(last_value))
    }
}

impl SequenceColumn {
    /// Returns the values between two positions, negated for a descending sequence. A service may
    /// use all values up to the next increment, as Hibernate's pooled allocators do.
    fn get_produced_range(
        &self,
        initial_value: Option<i64>,
        last_value: i64,
    ) -> RangeInclusive<i128> {
        let normalize = |value: i64| i128::from(value) * i128::from(self.increment.signum());
        let (initial, last) = (initial_value.map(normalize), normalize(last_value));
        match initial {
            Some(initial) if initial == last => initial + 1..=last,
            Some(initial) if initial < last => initial + 1..=last + normalize(self.increment) - 1,
            // The sequence was unused, or it has been restarted or has cycled.
            _ => normalize(self.start_value).min(last)..=last + normalize(self.increment) - 1,
        }
    }
}

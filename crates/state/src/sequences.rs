//! The reserved range of each sequence, which starts at its position in the image.

use foldhash::HashMap;
use futures::future::try_join_all;
use shadowtee_database::SqlContext;
use tokio_postgres::types::Type;
use tokio_postgres::{Client, Row};

use crate::error::Result;

const LIST_QUERY: &str = "SELECT seqrelid, seqrelid::regclass::text AS name, seqincrement, \
        CASE WHEN seqincrement > 0 THEN seqmin ELSE seqmax END AS cycle_start, \
        CASE WHEN seqincrement > 0 THEN seqmax ELSE seqmin END AS bound \
    FROM pg_sequence JOIN pg_class ON oid = seqrelid WHERE relpersistence <> 't'";
const LAST_VALUES_QUERY: &str = "SELECT seqrelid, value \
    FROM pg_sequence, pg_sequence_last_value(seqrelid) AS value \
    WHERE seqrelid = ANY ($1) AND value IS NOT NULL";
const SET_QUERY: &str =
    "SELECT setval(id, value, false) FROM unnest($1, $2) AS position (id, value)";

/// The values that a sequence of the image has left.
#[derive(Clone, Copy, Debug)]
pub(crate) struct ReservedRange {
    first_value: i128,
    increment: i128,
    value_count: i128,
}

/// By the sequence's OID.
pub(crate) type ReservedRanges = HashMap<u32, ReservedRange>;

impl ReservedRange {
    /// `definition` is a row of [`LIST_QUERY`], and `position` the sequence's own row.
    fn new(definition: &Row, position: &Row) -> Self {
        let [increment, cycle_start, bound] = ["seqincrement", "cycle_start", "bound"]
            .map(|name| i128::from(definition.get::<_, i64>(name)));
        let next_value = i128::from(position.get::<_, i64>("last_value"))
            + if position.get("is_called") { increment } else { 0 };
        let is_exhausted = (bound - next_value) * increment.signum() < 0;
        let first_value = if is_exhausted { cycle_start } else { next_value };
        Self { first_value, increment, value_count: (bound - first_value) / increment + 1 }
    }

    /// Returns the value that follows `offset` others. Offsets wrap around in the first half of the range,
    /// which leaves at least a quarter to the execution.
    pub fn get_value(self, offset: u64) -> i64 {
        let offset = i128::from(offset % self.count_offsets());
        (self.first_value + offset * self.increment) as i64
    }

    /// Returns the number at which offsets wrap around.
    pub fn count_offsets(self) -> u64 {
        (self.value_count / 2).max(1) as u64
    }

    /// Like [`get_value`](Self::get_value), for what added columns and triggers draw while production's
    /// changes are applied. Those values are in the last quarter of the range.
    pub fn get_applier_value(self, offset: u64) -> i64 {
        let offset = (self.value_count * 3 / 4 + i128::from(offset)).min(self.value_count - 1);
        (self.first_value + offset * self.increment) as i64
    }

    /// Whether a service that has drawn up to `last_value` can have got `value` from the range. It may use
    /// all values up to the next increment, as Hibernate's pooled allocators do.
    pub fn has_produced(self, value: i64, last_value: i64) -> bool {
        let [first, value, last] = [self.first_value, value.into(), last_value.into()]
            .map(|value| value * self.increment.signum());
        first - self.increment.abs() < value && value < last + self.increment.abs()
    }

    /// Counts the values from `first_value` through `last_value`.
    fn count_values(self, first_value: i64, last_value: i64) -> u64 {
        let distance = i128::from(last_value) - i128::from(first_value) + self.increment;
        u64::try_from(distance / self.increment).unwrap_or(0)
    }
}

pub(crate) async fn read_reserved_ranges(client: &Client) -> Result<ReservedRanges> {
    let definitions = client.query(LIST_QUERY, &[]).await.describe_sql("list the sequences")?;
    let reads = definitions.iter().map(async |definition| {
        let query = format!("SELECT * FROM {}", definition.get::<_, &str>("name"));
        let position = client.query_typed_one(&query, &[]).await?;
        Ok((definition.get::<_, u32>("seqrelid"), ReservedRange::new(definition, &position)))
    });
    Ok(try_join_all(reads).await.describe_sql("read the sequences")?.into_iter().collect())
}

/// Sets the next value of each of the stored sequences in `ranges`.
pub(crate) async fn set_sequences(
    client: &Client,
    ranges: &ReservedRanges,
    get_value: impl Fn(ReservedRange) -> i64,
) -> Result<()> {
    let (ids, values): (Vec<u32>, Vec<_>) =
        ranges.iter().map(|(id, range)| (id, get_value(*range))).unzip();
    let parameters = [(&ids as _, Type::OID_ARRAY), (&values as _, Type::INT8_ARRAY)];
    client.query_typed(SET_QUERY, &parameters).await.describe_sql("set the sequences")?;
    Ok(())
}

/// Returns the most values that one stored sequence has returned since [`set_sequences`] with `get_value`.
pub(crate) async fn count_drawn_values(
    client: &Client,
    ranges: &ReservedRanges,
    get_value: impl Fn(ReservedRange) -> i64,
) -> Result<u64> {
    let ids = Vec::from_iter(ranges.keys());
    let rows = client.query_typed(LAST_VALUES_QUERY, &[(&ids, Type::OID_ARRAY)]).await;
    let counts = rows.describe_sql("read the sequences")?.into_iter().map(|row| {
        let range = ranges[&row.get::<_, u32>(0)];
        range.count_values(get_value(range), row.get(1))
    });
    Ok(counts.max().unwrap_or(0))
}

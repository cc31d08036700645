//! Returns a sequence that a migration has replaced or set back to its range in the snapshot.
//!
//! Migrations often continue a sequence at `max(id)`. In production that is where it was, but here
//! the following values belong to the rows that production inserts after the snapshot.
//!
//! The sequence of a new key from which the migration has drawn moves to a range of its own. The next generation's migration
//! draws more values, which must not be the keys of the rows that sessions have inserted.

use tokio_postgres::{Client, Error};

/// The ascending sequences that integer columns own.
const READ_POSITIONS: &str = "
    SELECT attrelid::regclass::text, quote_ident(attname), seqrelid::regclass::text,
           pg_sequence_last_value(seqrelid),
           EXISTS (SELECT FROM pg_constraint WHERE conrelid = attrelid AND contype = 'p' AND attnum = ANY (conkey))
    FROM pg_sequence
    JOIN pg_class ON pg_class.oid = seqrelid AND relpersistence <> 't'
    JOIN pg_depend ON classid = 'pg_class'::regclass AND objid = seqrelid AND deptype IN ('a', 'i')
    JOIN pg_attribute ON (attrelid, attnum) = (refobjid, refobjsubid)
    WHERE seqincrement > 0 AND NOT seqcycle
      AND atttypid IN ('int2'::regtype, 'int4'::regtype, 'int8'::regtype)";

/// Follows the ranges of the snapshot's own sequences, and fits 32 bits.
const NEW_RANGE_START: i64 = 1_800_000_000;

/// The names are quoted.
pub(super) struct SequencePosition {
    table: String,
    column: String,
    sequence: String,
    last_value: Option<i64>,
    is_key: bool,
}

pub(super) async fn read_positions(client: &Client) -> Result<Vec<SequencePosition>, Error> {
    let rows = client.query(READ_POSITIONS, &[]).await?.into_iter();
    let positions = rows.map(|row| SequencePosition {
        table: row.get(0),
        column: row.get(1),
        sequence: row.get(2),
        last_value: row.get(3),
        is_key: row.get(4),
    });
    Ok(positions.collect())
}

/// Moves each column's sequence forward to its position in `earlier`. One that would repeat a stored
/// value stays, so that inserts fail as they would in production.
pub(super) async fn restore_positions(
    client: &Client,
    earlier: &[SequencePosition],
) -> Result<(), Error> {
    for SequencePosition { table, column, sequence, last_value, is_key } in
        read_positions(client).await?
    {
        let same_column = earlier.iter().filter(|it| (&it.table, &it.column) == (&table, &column));
        let is_new =
            same_column.clone().count() == 0 && earlier.iter().all(|it| it.sequence != sequence);
        let earlier_value = match is_new && is_key {
            true => last_value.map(|_| NEW_RANGE_START),
            false => same_column.filter_map(|position| position.last_value).max(),
        };
        if earlier_value > last_value {
            let statement = format!(
                "SELECT setval(seqrelid, $2) FROM pg_sequence, {sequence} AS state \
                 WHERE seqrelid = $1::text::regclass AND $2 BETWEEN state.last_value AND seqmax - 1 \
                   AND NOT EXISTS (SELECT FROM {table} AS stored \
                                   WHERE stored.{column} >= state.last_value + state.is_called::int)"
            );
            client.execute(&statement, &[&sequence, &earlier_value]).await?;
        }
    }
    Ok(())
}

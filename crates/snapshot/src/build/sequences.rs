//! Moves each sequence to a range that neither production nor another sequence uses.
//!
//! A shadow row then never takes an ID that a later request of production's names, and a generated
//! ID is recognizable by its size.

use shadowtee_config::SnapshotConfig;
use shadowtee_database::SqlContext;
use tokio_postgres::Client;

use super::Target;
use crate::error::{Result, SnapshotError};
use crate::schema::QualifiedName;

/// Most sequences are below this. Their shadow values fit 32 bits, in case the service assumes so.
const SMALL_VALUE_LIMIT: i128 = 500_000_000;
/// Where the ranges of small sequences start.
const SMALL_RANGES: std::ops::Range<i128> = 1_000_000_000..1_800_000_000;
/// Keeps other shadow values far below 2^53, which JavaScript cannot represent exactly.
const MAX_HEADROOM: i128 = 1 << 44;

/// The position of each sequence in the snapshot.
pub(crate) struct Sequences(Vec<(QualifiedName, i64)>);

#[derive(Clone, Copy, Debug)]
struct Sequence {
    last_value: i64,
    increment: i64,
    /// The limit in the direction of `increment`.
    end_value: i64,
}

impl Sequences {
    pub(crate) async fn read(client: &Client, config: &SnapshotConfig) -> Result<Self> {
        let result = client.query(include_str!("sequences.sql"), &[]).await;
        let rows = result.describe_sql("read production's sequences")?;
        let mut positions = Vec::new();
        for (index, row) in rows.iter().enumerate() {
            let name = QualifiedName { schema: row.get("schema"), name: row.get("name") };
            if !row.get::<_, bool>("is_readable") {
                return Err(SnapshotError::Refused(format!(
                    "the role in database.source_url may not read the sequence {name}. Grant it \
                     pg_read_all_data"
                )));
            }
            let last_value: Option<i64> = row.get("last_value");
            let is_continued =
                config.continued_sequences.iter().any(|pattern| name.matches(pattern));
            if is_continued || row.get("is_cyclic") {
                positions.extend(last_value.map(|value| (name, value)));
            } else {
                let sequence = Sequence {
                    last_value: last_value.unwrap_or_else(|| row.get("start_value")),
                    increment: row.get("increment"),
                    end_value: row.get("end_value"),
                };
                positions.push((name, sequence.compute_shadow_value(index, rows.len())));
            }
        }
        Ok(Self(positions))
    }

    pub(crate) async fn apply(&self, target: &Target) -> Result<()> {
        let (names, values): (Vec<_>, Vec<_>) =
            self.0.iter().map(|(name, value)| (name.quote(), *value)).unzip();
        // A sequence that production created after the snapshot does not exist here.
        let statement = "SELECT setval(to_regclass(name), value) \
                         FROM unnest($1::text[], $2::int8[]) AS position (name, value)";
        let result = target.connect().await?.execute(statement, &[&names, &values]).await;
        Ok(result.map(drop).describe_sql("set the sequences")?)
    }
}

impl Sequence {
    /// Returns the last value in the snapshot of the sequence with `index` among `sequence_count`.
    fn compute_shadow_value(self, index: usize, sequence_count: usize) -> i64 {
        // A descending sequence is the mirror image of an ascending one.
        let sign = i128::from(self.increment.signum());
        let [last, step, end] =
            [self.last_value, self.increment, self.end_value].map(|value| i128::from(value) * sign);
        let ranges = if last < SMALL_VALUE_LIMIT && end >= i32::MAX.into() {
            SMALL_RANGES
        } else {
            let headroom = (end - last).clamp(0, MAX_HEADROOM);
            last + headroom / 2..last + headroom * 3 / 4
        };
        let start =
            ranges.start + (ranges.end - ranges.start) / sequence_count as i128 * index as i128;
        // Sharded sequences rely on their remainder modulo the increment.
        ((start - (start - last) % step) * sign) as i64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn compute_values(last_value: i64, increment: i64, end_value: i64) -> [i64; 2] {
        [0, 1].map(|index| {
            Sequence { last_value, increment, end_value }.compute_shadow_value(index, 2)
        })
    }

    #[test]
    fn small_sequences_get_distinct_32_bit_ranges() {
        assert_eq!(compute_values(1001, 1, i64::MAX), [1_000_000_000, 1_400_000_000]);
        assert_eq!(compute_values(-5, -1, i64::MIN), [-1_000_000_000, -1_400_000_000]);
        assert_eq!(compute_values(13, 10, i32::MAX.into()), [999_999_993, 1_399_999_993]);
    }

    #[test]
    fn other_sequences_stay_within_their_limits() {
        assert_eq!(compute_values(767, 1, 32767), [16767, 20767]);
        assert_eq!(compute_values(100, 1, 100), [100, 100]);
        assert_eq!(compute_values(3 << 40, 1, i64::MAX), [11 << 40, 13 << 40]);
        assert_eq!(compute_values(i64::MAX - 8, 1, i64::MAX), [i64::MAX - 4, i64::MAX - 3]);
    }
}

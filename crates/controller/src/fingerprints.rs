//! Asks the log which fingerprint masked a range. Controllers that were restored or replaced lack
//! the latest changes, so the log decides wherever it knows.

use std::time::Instant;

use serde::{Deserialize, Serialize};
use shadowtee_capture::Fingerprint;
use shadowtee_log::{ActiveFingerprint, ShardHistory, ShardStatus, TimeRange};
use shadowtee_rpc::Status;

use crate::Controller;
use crate::registry::AGENT_REPORT_TIME;

/// What the log knows about the masking of a range.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RangeMasking {
    /// The range starts before the log's record.
    Unknown,
    /// The range is closed, and has only this fingerprint.
    Closed(Fingerprint),
    /// It has only this fingerprint so far.
    Open(Fingerprint),
}

/// Fails if the captures of `range` may have several fingerprints.
pub fn find_range_masking(
    histories: &[ShardHistory],
    range: TimeRange,
    is_closed: bool,
) -> Result<RangeMasking, String> {
    let mut fingerprints = Vec::new();
    for ShardHistory { fingerprint_periods: periods, .. } in histories {
        let Some(index) = periods.iter().rposition(|it| it.range.after <= range.after) else {
            return Ok(RangeMasking::Unknown);
        };
        let period = periods[index];
        if period.range.through < range.through {
            let periods =
                histories.iter().filter_map(|it| it.fingerprint_periods.get(index..index + 2));
            let ends = periods.clone().map(|pair| pair[0].range.through);
            let starts = periods.map(|pair| pair[1].range.after);
            return Err(format!(
                "the masking key or policy changed within the range, and a run cannot mix tokens: \
                 choose a range that ends before {}, or starts after {}",
                ends.min().unwrap_or_default(),
                starts.max().unwrap_or_default()
            ));
        }
        fingerprints.push(period.fingerprint);
    }
    fingerprints.dedup();
    match fingerprints[..] {
        [fingerprint] if is_closed => Ok(RangeMasking::Closed(fingerprint)),
        [fingerprint] => Ok(RangeMasking::Open(fingerprint)),
        _ => Err(
            "the shards masked the range with different keys or policies, and a run cannot mix \
                  tokens: choose a range after the last `shadowtee apply`"
                .into(),
        ),
    }
}

/// Whether `shard` has another fingerprint from settings that the controllers have lost.
pub fn has_lost_fingerprint(shard: &ShardStatus, activation: ActiveFingerprint) -> bool {
    shard.active_fingerprint.is_some_and(|it| {
        it.version >= activation.version && it.fingerprint != activation.fingerprint
    })
}

impl Controller {
    /// Whether it has settings that an agent may yet show to be outdated.
    pub(crate) fn is_awaiting_agents(&self) -> bool {
        self.group.read_state(|state| state.settings.is_some())
            && self.registry.lock().is_awaiting_agents(Instant::now())
    }

    /// Waits until [`check_lost_policy`](Self::check_lost_policy) has heard the running agents.
    pub(crate) async fn wait_for_agents(&self) -> Result<(), Status> {
        while self.is_awaiting_agents() {
            // This fails unless it is the leader.
            self.read_state(|_| ()).await?;
            tokio::time::sleep(AGENT_REPORT_TIME / 20).await;
        }
        Ok(())
    }

    /// Fails if an agent has a later policy than the controllers, as after a restore of both them and the log.
    pub(crate) fn check_lost_policy(&self) -> Result<(), String> {
        let lost_time = self
            .group
            .read_state(|state| self.registry.lock().find_lost_policy(state.settings.as_ref()?));
        lost_time.map_or(Ok(()), |time| {
            Err(format!(
                "an agent has the masking policy of {time}, which the controllers have lost; use `shadowtee apply`"
            ))
        })
    }
}

#[cfg(test)]
mod tests {
    use shadowtee_capture::Timestamp;
    use shadowtee_log::FingerprintPeriod;

    use super::*;

    #[test]
    fn a_range_has_a_fingerprint_only_within_one_period_of_every_shard() {
        let build_range =
            |after, through| TimeRange { after: Timestamp(after), through: Timestamp(through) };
        let histories = [(20, 22), (21, 25)].map(|(end, start)| {
            let periods = [(1, build_range(5, end)), (2, build_range(start, u64::MAX))];
            let periods = periods.map(|(byte, range)| FingerprintPeriod {
                fingerprint: Fingerprint([byte; 16]),
                range,
            });
            ShardHistory { fingerprint_periods: periods.into(), ..ShardHistory::default() }
        });
        let find =
            |after, through| find_range_masking(&histories, build_range(after, through), true);
        assert_eq!(find(0, 10), Ok(RangeMasking::Unknown));
        assert_eq!(find(5, 20), Ok(RangeMasking::Closed(Fingerprint([1; 16]))));
        assert_eq!(find(25, 90), Ok(RangeMasking::Closed(Fingerprint([2; 16]))));
        for (after, through) in [(5, 21), (24, 90), (5, 90)] {
            assert!(find(after, through).unwrap_err().contains("cannot mix tokens"));
        }
    }
}

//! The active settings, and which policy masked which range of the log.

use serde::{Deserialize, Serialize};
use shadowtee_capture::Timestamp;
use shadowtee_cluster::{ActivePolicy, Settings, VersionedSettings};

use super::{Reply, State};

/// A range of cluster time in which every saved capture was masked with one key and policy.
///
/// Captures between one period's end and the next one's start may have either fingerprint, so no
/// run may cover them.
#[derive(Debug, Serialize, Deserialize)]
pub struct PolicyPeriod {
    pub policy: ActivePolicy,
    /// Unknown until every shard has activated the fingerprint.
    pub start: Option<Timestamp>,
    /// Absent while the policy is active.
    pub end: Option<Timestamp>,
    /// The log accepts nothing before its first fingerprint, so that period has no lower bound.
    pub is_first: bool,
}

impl State {
    /// Whether every shard is known to accept only the active fingerprint.
    pub fn is_policy_confirmed(&self) -> bool {
        self.policy_periods.last().is_some_and(|period| period.start.is_some())
    }

    /// Returns the version of the settings.
    pub(super) fn apply_settings(
        &mut self,
        settings: Settings,
        closed_timestamp: Timestamp,
        log_version: u64,
    ) -> Reply {
        let current = self.settings.as_ref();
        let version = current.map_or(0, |current| current.version);
        if current.is_some_and(|current| current.settings == settings) {
            return Ok(version);
        }
        let fingerprint = settings.policy.fingerprint;
        if current.is_none_or(|current| current.settings.policy.fingerprint != fingerprint) {
            self.end_policy_period(closed_timestamp)?;
            self.policy_periods.push(PolicyPeriod {
                policy: settings.policy.clone(),
                start: None,
                end: None,
                is_first: log_version == 0 && self.settings.is_none(),
            });
        }
        // The log is ahead only if the controllers have lost their state.
        let version = version.max(log_version) + 1;
        self.settings = Some(VersionedSettings { version, settings });
        Ok(version)
    }

    fn end_policy_period(&mut self, end: Timestamp) -> Result<(), String> {
        let mut running_runs = self.runs.values().filter(|run| run.is_running());
        if let Some(run) = running_runs.find(|run| run.end.is_none_or(|run_end| run_end > end)) {
            return Err(format!(
                "the masking key or policy differs from the one that run {0} is replaying, and a run \
                 cannot mix tokens: use `shadowtee run stop {0} --wait`, apply again, then create a \
                 new snapshot and start a new run",
                run.id
            ));
        }
        if let Some(period) = self.policy_periods.last_mut() {
            period.end = Some(end);
        }
        Ok(())
    }

    pub(super) fn confirm_policy(&mut self, version: u64, timestamp: Timestamp) {
        let is_current = self.settings.as_ref().is_some_and(|current| current.version == version);
        if let Some(period) = self.policy_periods.last_mut().filter(|_| is_current) {
            period.start.get_or_insert(if period.is_first { Timestamp(0) } else { timestamp });
        }
    }

    /// Returns the active policy and the time since which it is the only one.
    pub(super) fn get_active_policy(&self) -> Result<(&ActivePolicy, Timestamp), String> {
        let period = self.policy_periods.last();
        period
            .and_then(|period| Some((&period.policy, period.start?)))
            .ok_or_else(|| "no masking policy is active: use `shadowtee apply`".to_owned())
    }

    /// Returns the one policy that masked every capture in `start..end`.
    pub(super) fn find_policy(
        &self,
        start: Timestamp,
        end: Option<Timestamp>,
    ) -> Result<&ActivePolicy, String> {
        self.get_active_policy()?;
        let end = end.unwrap_or(Timestamp::MAX);
        let periods = self.policy_periods.iter().filter_map(|period| {
            Some((&period.policy, period.start?, period.end.unwrap_or(Timestamp::MAX)))
        });
        let mut ranges = Vec::new();
        for (policy, period_start, period_end) in periods {
            if period_start <= start && end <= period_end {
                return Ok(policy);
            }
            ranges.push(match (period_start, period_end) {
                (Timestamp(0), _) => format!("until {period_end}"),
                (_, Timestamp::MAX) => format!("from {period_start}"),
                _ => format!("from {period_start} until {period_end}"),
            });
        }
        Err(format!(
            "the masking key or policy changed within the range, and a run cannot mix tokens: choose a \
             range within one of these: {}",
            ranges.join("; ")
        ))
    }
}

//! The active settings, and which policy masked which range of the log.

use serde::{Deserialize, Serialize};
use shadowtee_capture::{Fingerprint, Timestamp};
use shadowtee_cluster::{ActivePolicy, Settings, VersionedSettings};
use shadowtee_log::ActiveFingerprint;

use super::{Reply, State};
use crate::fingerprints::RangeMasking;

/// A range of cluster time in which every saved capture was masked with one key and policy.
///
/// Captures between one period's end and the next one's start may have either fingerprint, so no
/// run may cover them.
#[derive(Debug, Serialize, Deserialize)]
pub struct PolicyPeriod {
    /// The policy with which the period began.
    pub policy: ActivePolicy,
    /// The policy with which it ended. It may differ in the settings that do not affect masking.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub last_policy: Option<ActivePolicy>,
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

    /// Whether the log has ever activated a fingerprint.
    pub fn has_confirmed_policy(&self) -> bool {
        self.policy_periods.iter().any(|period| period.start.is_some())
    }

    /// Whether copying is enabled, although nothing has resumed it after `disabled_version`.
    pub fn has_lost_kill_switch(&self, disabled_version: u64) -> bool {
        self.settings.as_ref().is_some_and(|active| active.settings.capture.enabled)
            && self.enabled_version <= Some(disabled_version)
    }

    /// Returns the active fingerprint, with the settings version that activated it.
    pub fn get_fingerprint_activation(&self) -> Option<ActiveFingerprint> {
        let active = self.settings.as_ref()?;
        let version = self.fingerprint_version.unwrap_or(active.version);
        Some(ActiveFingerprint { fingerprint: active.settings.policy.fingerprint, version })
    }

    /// Returns the version of the settings. `has_lost_fingerprint` says that the log or an agent no
    /// longer accepts the fingerprint of the current settings.
    pub(super) fn apply_settings(
        &mut self,
        settings: Settings,
        closed_timestamp: Timestamp,
        log_version: u64,
        has_lost_fingerprint: bool,
        time: Timestamp,
    ) -> Reply {
        let current = self.settings.as_ref();
        let mut policy_time = current.map(|current| current.policy_time).unwrap_or_default();
        let version = current.map_or(0, |current| current.version);
        let mut fingerprint_version = self.get_fingerprint_activation().map(|it| it.version);
        let current =
            current.filter(|_| !has_lost_fingerprint || Some(log_version) < fingerprint_version);
        if current.is_some_and(|current| current.settings == settings) {
            return Ok(version);
        }
        let fingerprint = settings.policy.fingerprint;
        if current.is_none_or(|current| current.settings.policy.fingerprint != fingerprint) {
            self.end_policy_period(closed_timestamp)?;
            self.policy_periods.push(PolicyPeriod {
                policy: settings.policy.clone(),
                last_policy: None,
                start: None,
                end: None,
                is_first: log_version == 0 && self.settings.is_none(),
            });
            fingerprint_version = None;
            policy_time = time.max(Timestamp(policy_time.0 + 1));
        }
        self.fingerprint_version = fingerprint_version;
        // The log is ahead only if the controllers have lost their state.
        let version = version.max(log_version) + 1;
        if settings.capture.enabled
            && self.settings.as_ref().is_some_and(|it| !it.settings.capture.enabled)
        {
            self.enabled_version = Some(version);
        }
        self.settings = Some(VersionedSettings { version, settings, policy_time });
        Ok(version)
    }

    pub(super) fn list_context_free_routes(&self) -> Vec<String> {
        let active = self.settings.as_ref();
        active.map(|it| it.settings.capture.context_free_routes.clone()).unwrap_or_default()
    }

    /// Records which of `previous_routes` the settings lack since `time`.
    pub(super) fn record_withdrawn_routes(
        &mut self,
        previous_routes: Vec<String>,
        time: Timestamp,
    ) {
        self.withdrawn_routes.record_change(previous_routes, self.list_context_free_routes(), time);
        for run in self.runs.values_mut().filter(|run| run.is_running()) {
            run.withdrawn_routes.clone_from(&self.withdrawn_routes);
        }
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
            let active = self.settings.as_ref().map(|active| &active.settings.policy);
            period.last_policy = active.filter(|&policy| *policy != period.policy).cloned();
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

    /// Returns the newest version of the one policy that masked every capture in `start..end`.
    pub(super) fn find_newest_policy(
        &self,
        start: Timestamp,
        end: Option<Timestamp>,
        masking: RangeMasking,
    ) -> Result<&ActivePolicy, String> {
        let active_fingerprint = self.get_active_policy()?.0.fingerprint;
        let fingerprint = match masking {
            RangeMasking::Unknown => self.find_policy(start, end)?.fingerprint,
            RangeMasking::Closed(fingerprint) => fingerprint,
            RangeMasking::Open(fingerprint) if fingerprint == active_fingerprint => fingerprint,
            RangeMasking::Open(fingerprint) => {
                return Err(format!(
                    "the range has not closed, and the log's fingerprint, {fingerprint}, is not the \
                     active one, {active_fingerprint}: use `shadowtee apply`"
                ));
            }
        };
        self.get_policy(fingerprint).ok_or_else(|| {
            format!(
                "the range was masked with fingerprint {fingerprint}, whose policy the controllers \
                 have lost: use `shadowtee apply` with that key and policy once"
            )
        })
    }

    /// Returns the newest version of the policy with `fingerprint`.
    pub fn get_policy(&self, fingerprint: Fingerprint) -> Option<&ActivePolicy> {
        let earlier = self.policy_periods.iter().rev();
        let earlier = earlier.map(|period| period.last_policy.as_ref().unwrap_or(&period.policy));
        let active = self.settings.iter().map(|active| &active.settings.policy);
        active.chain(earlier).find(|policy| policy.fingerprint == fingerprint)
    }

    /// Returns the first version of the one policy whose period covers `start..end`.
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

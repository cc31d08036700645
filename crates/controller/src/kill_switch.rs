//! Keeps the kill switch on when the controllers are restored or recreated. Shard 0 and the agents
//! each remember the version of the settings that disabled copying. Lost settings may have restricted it
//! in another way, so they turn the switch on too.

use shadowtee_capture::{ShardId, Timestamp};
use shadowtee_cluster::SettingsChange;
use shadowtee_log::{ActiveFingerprint, ShardStatus};
use shadowtee_rpc::Status;

use crate::state::{Command, State};
use crate::{Controller, convert_log_error};

impl Controller {
    /// Turns the kill switch on if `source` has it from settings that the controllers have lost.
    pub(crate) async fn restore_kill_switch(
        &self,
        disabled_version: Option<u64>,
        source: &str,
    ) -> Result<(), Status> {
        let Some(version) = disabled_version else { return Ok(()) };
        let is_lost = |state: &State| state.has_lost_kill_switch(version);
        if !self.group.read_state(is_lost) || !self.read_state(is_lost).await? {
            return Ok(());
        }
        let action = format!(
            "applied enabled = false, which {source} has from the lost settings version {version}"
        );
        self.disable_capture(version, action).await
    }

    /// Turns the kill switch on if `shard` knows of later settings with the same fingerprint, which may have
    /// excluded a route. The log refuses the captures of another fingerprint anyway.
    async fn handle_lost_settings(&self, shard: &ShardStatus) -> Result<(), Status> {
        let Some(ActiveFingerprint { fingerprint, version }) = shard.active_fingerprint else {
            return Ok(());
        };
        let is_lost = |state: &State| {
            state.settings.as_ref().is_some_and(|active| {
                active.version < version
                    && active.settings.capture.enabled
                    && active.settings.policy.fingerprint == fingerprint
            })
        };
        if !self.group.read_state(is_lost) || !self.read_state(is_lost).await? {
            return Ok(());
        }
        let action = format!(
            "applied enabled = false, because the controllers have lost the settings version {version}"
        );
        tracing::warn!("{action}; use `shadowtee apply`, and then `apply --enable`");
        self.disable_capture(version, action).await
    }

    /// `version` is that of the lost settings, and `action` is for the audit log.
    async fn disable_capture(&self, version: u64, action: String) -> Result<(), Status> {
        let command = Command::ChangeSettings {
            change: SettingsChange::Adjust { enabled: Some(false), sample_ratio: None },
            closed_timestamp: Timestamp::default(),
            // The next `--enable` must get a version after `version`.
            log_version: version,
            has_lost_fingerprint: false,
            policy_time: Timestamp::default(),
        };
        self.propose_audited(format!("controller {}", self.name), action, command).await.map(drop)
    }

    /// Restores the kill switch from shard 0, if that is in `shards`, and then updates the shard.
    pub(crate) async fn synchronize_kill_switch(
        &self,
        shards: &[ShardStatus],
    ) -> Result<(), Status> {
        let is_first =
            |it: &&ShardStatus| it.shard == ShardId(0) && it.active_fingerprint.is_some();
        let Some(shard) = shards.iter().find(is_first) else { return Ok(()) };
        self.restore_kill_switch(shard.disabled_version, "the log").await?;
        self.handle_lost_settings(shard).await?;
        let get_update = |state: &State| {
            let active = state.settings.as_ref()?;
            let disabled_version = (!active.settings.capture.enabled).then_some(active.version);
            // The first settings of recreated controllers may have been applied since the check above.
            let is_lost = shard.disabled_version.is_some_and(|it| state.has_lost_kill_switch(it));
            (disabled_version != shard.disabled_version && !is_lost).then_some(disabled_version)
        };
        match self.group.read_state(get_update) {
            Some(version) => self.log.record_kill_switch(version).await.map_err(convert_log_error),
            None => Ok(()),
        }
    }
}

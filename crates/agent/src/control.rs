//! The agent's second thread, which talks to the controller and measures the clock.
//!
//! A clock sample is only as precise as its round trip, so it must not wait behind masking. Nor must the
//! kill switch: on a busy host, the main thread may not run for many seconds.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shadowtee_capture::Timestamp;
use shadowtee_cluster::{
    AgentHeartbeat, ControllerClient, HEARTBEAT_INTERVAL, Settings, VersionedSettings,
};
use shadowtee_log::{ClockEstimate, LogClient};
use shadowtee_tee::ConfigWriter;
use tokio::sync::{mpsc, watch};
use tokio::time::sleep;

use crate::clock::follow_cluster_time;
use crate::downtime::track_downtime;
use crate::gateways::GatewayReporter;

/// Unchanged unclassified fields are sent again after this many heartbeats.
const FIELD_REPEAT_INTERVAL: u64 = 60;
/// A restarted agent waits this long for the controller before it uses its cached settings.
const CACHE_DELAY: Duration = Duration::from_millis(500);
/// Further tees wait in the socket until the control thread has configured these.
const MAX_NEW_TEE_COUNT: usize = 1024;

/// Settings, with their version, or 0 if they come from the cache.
pub(crate) type ReceivedSettings = Option<(u64, Arc<Settings>)>;

/// The content of `settings.json`.
#[derive(Serialize, Deserialize)]
struct SettingsCache {
    #[serde(flatten)]
    settings: Settings,
    /// See [`AgentHeartbeat::disabled_version`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    disabled_version: Option<u64>,
    /// See [`AgentHeartbeat::policy_time`].
    #[serde(default)]
    policy_time: Timestamp,
}

impl SettingsCache {
    /// Takes `received`, except a policy that precedes that of `previous`. Restored controllers can have a
    /// withdrawn one.
    fn new(received: &VersionedSettings, previous: Option<&Self>) -> Self {
        let VersionedSettings { version, mut settings, mut policy_time } = received.clone();
        if let Some(previous) = previous.filter(|it| {
            it.policy_time > policy_time
                && it.settings.policy.fingerprint != settings.policy.fingerprint
        }) {
            (settings.policy, policy_time) =
                (previous.settings.policy.clone(), previous.policy_time);
        }
        let disabled_version = (!settings.capture.enabled).then_some(version);
        Self { settings, disabled_version, policy_time }
    }
}

/// The main thread's end. Dropping it stops the control thread.
pub(crate) struct Control {
    pub settings: watch::Receiver<ReceivedSettings>,
    pub clock: watch::Receiver<Option<ClockEstimate>>,
    pub heartbeat: watch::Sender<AgentHeartbeat>,
    /// The tees that the control thread is to configure.
    pub new_tees: mpsc::Sender<ConfigWriter>,
    /// Whether a gateway that an earlier agent served has connected again.
    pub has_resumed_gateway: Arc<AtomicBool>,
}

impl Control {
    /// The clients must have their own transport, whose connections then run on the new thread.
    /// `max_clock_wait` limits the sampling for the host's first clock estimate.
    pub fn start(
        name: &str,
        controller: ControllerClient,
        gateway_reporter: GatewayReporter,
        log: LogClient,
        directory: &Path,
        max_clock_wait: Duration,
    ) -> io::Result<Self> {
        let (cache_path, clock_path) = (directory.join("settings.json"), directory.join("clock"));
        let (settings_sender, settings) = watch::channel(None);
        let (clock_sender, clock) = watch::channel(None);
        let (heartbeat, heartbeat_receiver) = watch::channel(AgentHeartbeat {
            name: name.into(),
            incarnation: rand::random(),
            ..AgentHeartbeat::default()
        });
        let (running_path, has_resumed_gateway) = (directory.join("running"), Arc::default());
        let (new_tees, tee_receiver) = mpsc::channel(MAX_NEW_TEE_COUNT);
        let control = Self {
            new_tees,
            settings,
            clock,
            heartbeat,
            has_resumed_gateway: Arc::clone(&has_resumed_gateway),
        };
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        std::thread::Builder::new().name("control".into()).spawn(move || {
            runtime.block_on(async {
                let follow_settings = futures::future::join(
                    send_heartbeats(&controller, heartbeat_receiver, &settings_sender, &cache_path),
                    fall_back_to_cache(&settings_sender, &cache_path),
                );
                tokio::select! {
                    _ = follow_settings => {}
                    () = configure_tees(settings_sender.subscribe(), tee_receiver) => {}
                    () = gateway_reporter.report_gateways(&controller) => {}
                    () = track_downtime(log.clone(), &running_path, &has_resumed_gateway) => {}
                    () = follow_cluster_time(&log, &clock_sender, &clock_path, max_clock_wait) => {}
                    _ = log.clone().follow_topology() => {}
                    () = clock_sender.closed() => {}
                }
            });
        })?;
        Ok(control)
    }
}

/// Sends `[capture]` to each new tee, and to every tee when the settings change.
async fn configure_tees(
    mut settings: watch::Receiver<ReceivedSettings>,
    mut new_tees: mpsc::Receiver<ConfigWriter>,
) {
    let mut tees = Vec::new();
    loop {
        tees.retain(ConfigWriter::is_open);
        let start_index = tokio::select! {
            Ok(()) = settings.changed() => 0,
            tee = new_tees.recv() => {
                let Some(tee) = tee else { return };
                tees.push(tee);
                tees.len() - 1
            }
        };
        let received = settings.borrow().clone();
        if let Some((_, settings)) = received {
            tees[start_index..].iter().for_each(|tee| tee.set_config(&settings.capture));
        }
    }
}

async fn send_heartbeats(
    controller: &ControllerClient,
    heartbeat: watch::Receiver<AgentHeartbeat>,
    settings: &watch::Sender<ReceivedSettings>,
    cache_path: &Path,
) {
    let (mut has_failed, mut sent_fields) = (false, Vec::new());
    let mut last_cache = read_cache(cache_path);
    for heartbeat_index in 0_u64.. {
        let mut message = heartbeat.borrow().clone();
        if let Some(cache) = &last_cache {
            (message.disabled_version, message.policy_time) =
                (cache.disabled_version, cache.policy_time);
        }
        let is_repeat_due = has_failed || heartbeat_index % FIELD_REPEAT_INTERVAL == 0;
        if is_repeat_due || message.unclassified_fields != sent_fields {
            sent_fields.clone_from(&message.unclassified_fields);
        } else {
            message.unclassified_fields.clear();
        }
        if has_failed {
            // The cluster may have been recreated, with other settings under the same version.
            message.settings_version = 0;
        }
        let result = controller.send_agent_heartbeat(message).await;
        match &result {
            Ok(Some(received)) => {
                let cache = SettingsCache::new(received, last_cache.as_ref());
                let received = (received.version, Arc::new(cache.settings.clone()));
                if settings.borrow().as_ref() != Some(&received) {
                    if let Err(error) = write_cache(cache_path, &cache) {
                        tracing::warn!(path = %cache_path.display(), %error, "cannot cache settings");
                    }
                    settings.send_replace(Some(received));
                }
                last_cache = Some(cache);
            }
            Err(error) if !has_failed => {
                tracing::warn!(%error, "continuing without the controller")
            }
            Ok(None) | Err(_) => {}
        }
        has_failed = result.is_err();
        sleep(HEARTBEAT_INTERVAL).await;
    }
}

fn read_cache(path: &Path) -> Option<SettingsCache> {
    serde_json::from_slice(&std::fs::read(path).ok()?).ok()
}

fn write_cache(path: &Path, cache: &SettingsCache) -> io::Result<()> {
    let temporary_path = path.with_extension("new");
    std::fs::write(&temporary_path, serde_json::to_vec(cache)?)?;
    std::fs::rename(temporary_path, path)
}

/// Outdated settings cannot cause a wrong token: the log refuses their fingerprint.
async fn fall_back_to_cache(settings: &watch::Sender<ReceivedSettings>, path: &Path) {
    sleep(CACHE_DELAY).await;
    if let Some(cache) = read_cache(path)
        && settings.borrow().is_none()
    {
        tracing::info!(path = %path.display(), "using cached settings");
        settings.send_replace(Some((0, Arc::new(cache.settings))));
    }
}

#[cfg(test)]
mod tests {
    use shadowtee_capture::Fingerprint;
    use shadowtee_cluster::ActivePolicy;
    use shadowtee_config::CaptureConfig;
    use shadowtee_tee::{Tee, TeeListener, TeeOptions};
    use shadowtee_testing::wait_until_ok;

    use super::*;

    #[tokio::test]
    async fn configures_the_tees_without_the_main_thread() {
        let directory = tempfile::tempdir().unwrap();
        let socket = directory.path().join("tee.sock");
        let mut listener = TeeListener::bind(&socket).unwrap();
        let (settings, settings_receiver) = watch::channel(None);
        let (tees, tee_receiver) = mpsc::channel(MAX_NEW_TEE_COUNT);
        tokio::spawn(configure_tees(settings_receiver, tee_receiver));
        let mut connect_tee = async || {
            let tee = Tee::start(TeeOptions::new("tee", socket.clone())).unwrap();
            let reader =
                wait_until_ok(async || listener.accept().unwrap().ok_or("no tee".into())).await;
            tees.try_send(reader.create_config_writer()).ok().unwrap();
            tokio::task::yield_now().await;
            (tee, reader)
        };
        let early = connect_tee().await;
        let policy = ActivePolicy { text: String::new(), fingerprint: Fingerprint([0; 16]) };
        let capture = CaptureConfig { allow_swap: true, ..CaptureConfig::default() };
        settings.send_replace(Some((1, Arc::new(Settings { policy, capture }))));
        for (_tee, reader) in [early, connect_tee().await] {
            wait_until_ok(async || reader.is_configured().then_some(()).ok_or("no config".into()))
                .await;
        }
    }
}

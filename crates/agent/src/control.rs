//! The agent's second thread, which talks to the controller and measures the clock.
//!
//! A clock sample is only as precise as its round trip, so it must not wait behind masking.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use shadowtee_cluster::{AgentHeartbeat, ControllerClient, HEARTBEAT_INTERVAL, Settings};
use shadowtee_log::{ClockEstimate, LogClient};
use tokio::sync::watch;
use tokio::time::sleep;

use crate::downtime::track_downtime;
use crate::gateways::GatewayReporter;

const CLOCK_INTERVAL: Duration = Duration::from_secs(1);
/// The estimate is saved after each of this many measurements, and then after every this many.
const CLOCK_SAVE_INTERVAL: u64 = 5;
const CLOCK_RETRY_DELAY: Duration = Duration::from_millis(50);
const CLOCK_TIMEOUT: Duration = Duration::from_secs(3);
/// Unchanged unclassified fields are sent again after this many heartbeats.
const FIELD_REPEAT_INTERVAL: u64 = 60;
/// A restarted agent waits this long for the controller before it uses its cached settings.
const CACHE_DELAY: Duration = Duration::from_millis(500);

/// Settings, with their version, or 0 if they come from the cache.
pub(crate) type ReceivedSettings = Option<(u64, Arc<Settings>)>;

/// The main thread's end. Dropping it stops the control thread.
pub(crate) struct Control {
    pub settings: watch::Receiver<ReceivedSettings>,
    pub clock: watch::Receiver<Option<ClockEstimate>>,
    pub heartbeat: watch::Sender<AgentHeartbeat>,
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
        let (heartbeat, heartbeat_receiver) =
            watch::channel(AgentHeartbeat { name: name.into(), ..AgentHeartbeat::default() });
        let (running_path, has_resumed_gateway) = (directory.join("running"), Arc::default());
        let control = Self {
            settings,
            clock,
            heartbeat,
            has_resumed_gateway: Arc::clone(&has_resumed_gateway),
        };
        let log = log.with_timeout(CLOCK_TIMEOUT);
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        std::thread::Builder::new().name("control".into()).spawn(move || {
            runtime.block_on(async {
                let follow_settings = futures::future::join(
                    send_heartbeats(&controller, heartbeat_receiver, &settings_sender, &cache_path),
                    fall_back_to_cache(&settings_sender, &cache_path),
                );
                tokio::select! {
                    _ = follow_settings => {}
                    () = gateway_reporter.report_gateways(&controller) => {}
                    () = track_downtime(log.clone(), &running_path, &has_resumed_gateway) => {}
                    () = measure_clock(log, &clock_sender, &clock_path, max_clock_wait) => {}
                    () = clock_sender.closed() => {}
                }
            });
        })?;
        Ok(control)
    }
}

/// A restarted agent continues from the estimate in `path`, so that the captures which waited in
/// the rings are stamped like those before them.
async fn measure_clock(
    log: LogClient,
    clock: &watch::Sender<Option<ClockEstimate>>,
    path: &Path,
    max_first_duration: Duration,
) {
    let (mut estimate, mut success_count) = (ClockEstimate::load(path), 0_u64);
    loop {
        let result = log.measure_clock(estimate, max_first_duration).await;
        estimate = result.as_ref().ok().copied().or(estimate);
        clock.send_replace(estimate);
        match result {
            Ok(estimate) => {
                if success_count < CLOCK_SAVE_INTERVAL || success_count % CLOCK_SAVE_INTERVAL == 0 {
                    estimate.save(path).await;
                }
                success_count += 1;
                sleep(CLOCK_INTERVAL).await;
            }
            Err(error) => {
                tracing::debug!(%error, "cannot measure the clock");
                sleep(CLOCK_RETRY_DELAY).await;
            }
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
    for heartbeat_index in 0_u64.. {
        let mut message = heartbeat.borrow().clone();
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
                let received = (received.version, Arc::new(received.settings.clone()));
                if settings.borrow().as_ref() != Some(&received) {
                    if let Err(error) = write_cache(cache_path, &received.1) {
                        tracing::warn!(path = %cache_path.display(), %error, "cannot cache settings");
                    }
                    settings.send_replace(Some(received));
                }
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

fn write_cache(path: &Path, settings: &Settings) -> io::Result<()> {
    let temporary_path = path.with_extension("new");
    std::fs::write(&temporary_path, serde_json::to_vec(settings)?)?;
    std::fs::rename(temporary_path, path)
}

/// Outdated settings cannot cause a wrong token: the log refuses their fingerprint.
async fn fall_back_to_cache(settings: &watch::Sender<ReceivedSettings>, path: &Path) {
    sleep(CACHE_DELAY).await;
    let cached = std::fs::read(path).ok().and_then(|json| serde_json::from_slice(&json).ok());
    if let Some(cached) = cached
        && settings.borrow().is_none()
    {
        tracing::info!(path = %path.display(), "using cached settings");
        settings.send_replace(Some((0, Arc::new(cached))));
    }
}

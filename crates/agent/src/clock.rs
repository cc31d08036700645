//! Keeps the host's estimate of cluster time current.

use std::path::Path;
use std::time::Duration;

use shadowtee_log::{ClockEstimate, LogClient};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

const MEASUREMENT_INTERVAL: Duration = Duration::from_secs(1);
/// The estimate is saved after each of this many measurements, and then after every this many. The
/// search for a second reference runs as often.
const SAVE_INTERVAL: u64 = 5;
const RETRY_DELAY: Duration = Duration::from_millis(50);
const MEASUREMENT_TIMEOUT: Duration = Duration::from_secs(3);
/// An estimate that has not been refreshed for this long is offered to the log, at the interval.
const OFFER_DELAY: Duration = Duration::from_millis(1500);
const OFFER_INTERVAL: Duration = Duration::from_millis(300);

/// Publishes estimates to `clock`. Never returns.
///
/// A restarted agent continues from the estimate in `path`, so that the captures which waited in
/// the rings are stamped like those before them.
pub(crate) async fn follow_cluster_time(
    log: &LogClient,
    clock: &watch::Sender<Option<ClockEstimate>>,
    path: &Path,
    max_first_duration: Duration,
) {
    let log = log.with_timeout(MEASUREMENT_TIMEOUT);
    let (latest, latest_receiver) = watch::channel(ClockEstimate::load(path));
    let measure = async {
        let (mut success_count, mut has_fallback) = (0_u64, false);
        loop {
            let previous = *latest.borrow();
            match log.measure_any_clock(previous, max_first_duration).await {
                Ok(estimate) => {
                    latest.send_replace(Some(estimate));
                    let is_periodic = success_count.is_multiple_of(SAVE_INTERVAL);
                    // In a partition, other hosts may follow a reference that this one does not.
                    let fallbacks = match success_count > 0 && (is_periodic || has_fallback) {
                        true => log.find_fallback_references(None).await,
                        false => Vec::new(),
                    };
                    has_fallback = !fallbacks.is_empty();
                    let widened =
                        fallbacks.iter().fold(estimate, |it, other| other.widen_estimate(it));
                    clock.send_replace(Some(widened));
                    if success_count < SAVE_INTERVAL || is_periodic {
                        estimate.save(path).await;
                    }
                    success_count += 1;
                    sleep(MEASUREMENT_INTERVAL).await;
                }
                Err(error) => {
                    tracing::debug!(%error, "cannot measure the clock");
                    clock.send_modify(|published| *published = published.or(previous));
                    sleep(RETRY_DELAY).await;
                }
            }
        }
    };
    tokio::join!(measure, offer_stale_estimates(&log, latest_receiver));
}

/// Lets a log whose hosts have all rebooted continue the timeline of the queued captures.
async fn offer_stale_estimates(
    log: &LogClient,
    mut latest: watch::Receiver<Option<ClockEstimate>>,
) {
    let mut delay = OFFER_INTERVAL;
    loop {
        let is_refreshed = timeout(delay, latest.changed()).await.is_ok();
        delay = if is_refreshed { OFFER_DELAY } else { OFFER_INTERVAL };
        let estimate = latest.borrow().filter(|_| !is_refreshed);
        if let Some(estimate) = estimate {
            log.offer_time(estimate).await;
        }
    }
}

//! Samples live traffic into memory, for `setup` and `policy`.

use std::io::ErrorKind;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use shadowtee_agent::TeeSampler;
use shadowtee_capture::RawCapture;
use shadowtee_config::{CaptureConfig, Config};

use super::progress::Progress;

const POLL_INTERVAL: Duration = Duration::from_millis(10);
const MAX_SAMPLE_BYTES: usize = 256 << 20;

pub fn bind_sampler(socket: &Path, config: &Config) -> anyhow::Result<TeeSampler> {
    let capture = CaptureConfig { sample_ramp: None, ..config.capture.clone() };
    TeeSampler::bind(socket, &capture, config.cluster.shard_count).or_else(|error| {
        ensure!(
            error.kind() != ErrorKind::AddrInUse,
            "an agent listens at {}: stop it, or `shadowtee up`, while the sample is taken",
            socket.display()
        );
        Err(error).with_context(|| format!("cannot listen at {}", socket.display()))
    })
}

/// Reads `samplers` until it has `max_count` exchanges or 256 MiB, `duration` has passed, or
/// `stop_signal` completes.
pub async fn record_samples(
    samplers: &mut [TeeSampler],
    duration: Duration,
    max_count: usize,
    stop_signal: impl Future<Output = ()>,
) -> anyhow::Result<Vec<RawCapture>> {
    let (started_at, mut progress) = (Instant::now(), Progress::new());
    let (mut samples, mut byte_count) = (Vec::new(), 0);
    let mut stop_signal = std::pin::pin!(stop_signal);
    let mut is_last_poll = false;
    loop {
        for sampler in samplers.iter_mut() {
            for sample in sampler.read_captures()?.into_iter().filter(|it| !it.is_oversized) {
                let response = sample.exchange.outcome.received_response();
                byte_count += sample.exchange.request.body.len();
                byte_count += response.map_or(0, |response| response.body.len());
                samples.push(sample);
            }
        }
        if is_last_poll || samples.len() >= max_count || byte_count >= MAX_SAMPLE_BYTES {
            break;
        }
        let tee_count: usize = samplers.iter().map(TeeSampler::count_tees).sum();
        if tee_count > 0 {
            let message = format!("Sampling: {} exchanges from {tee_count} tees", samples.len());
            progress.update(samples.len() as u64, max_count as u64, &message, &[]);
        }
        is_last_poll = tokio::time::timeout(POLL_INTERVAL, &mut stop_signal).await.is_ok()
            || started_at.elapsed() >= duration;
    }
    samples.truncate(max_count);
    ensure!(
        !samples.is_empty(),
        "no tee sent an exchange within --duration: send traffic through a gateway meanwhile"
    );
    Ok(samples)
}

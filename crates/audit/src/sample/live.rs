//! Samples live traffic by taking an agent's role toward the tees that connect to a socket.

use std::path::Path;
use std::time::{Duration, Instant};

use shadowtee_capture::RawOrigin;
use shadowtee_config::CaptureConfig;
use shadowtee_masking::Direction;
use shadowtee_tee::TeeListener;

use crate::{AuditError, Sample};

const POLL_INTERVAL: Duration = Duration::from_millis(10);
const MAX_SAMPLE_BYTES: usize = 256 << 20;

/// Listens at `socket` until it has `max_count` exchanges or 256 MiB, or `duration` has passed.
pub fn record_live_samples(
    socket: &Path,
    config: &CaptureConfig,
    duration: Duration,
    max_count: usize,
) -> Result<Vec<Sample>, AuditError> {
    let to_error = |source| AuditError::Read { path: socket.into(), source };
    let mut listener = TeeListener::bind(socket).map_err(to_error)?;
    let (start, mut readers, mut samples, mut byte_count) =
        (Instant::now(), Vec::new(), Vec::new(), 0);
    while start.elapsed() < duration {
        while let Some(reader) = listener.accept().map_err(to_error)? {
            reader.set_lease_limit(u64::MAX);
            reader.set_config(config);
            readers.push(reader);
        }
        for reader in &mut readers {
            while let Some(capture) = reader.read_next() {
                reader.release(reader.cursor());
                if capture.is_oversized {
                    continue;
                }
                let is_inbound = matches!(capture.origin, RawOrigin::Inbound { .. });
                let direction = if is_inbound { Direction::Inbound } else { Direction::Outbound };
                let exchange = capture.exchange;
                byte_count += exchange.request.body.len()
                    + exchange
                        .outcome
                        .received_response()
                        .map_or(0, |response| response.body.len());
                samples.push(Sample { direction, template: None, exchange });
                if samples.len() >= max_count || byte_count >= MAX_SAMPLE_BYTES {
                    return Ok(samples);
                }
            }
        }
        std::thread::sleep(POLL_INTERVAL);
    }
    Ok(samples)
}

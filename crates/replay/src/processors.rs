//! Tells whether the host has a processor to spare.

use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// The load average would still show a burst a minute after it.
const MEASUREMENT_INTERVAL: Duration = Duration::from_millis(500);
/// The index of `idle` among the times in `/proc/stat`. `iowait` follows it.
const IDLE_INDEX: usize = 3;
/// The times after these are included in them.
const TIME_COUNT: usize = 8;
/// The host counts as saturated if it is idle for less than one in this many ticks.
const MIN_IDLE_DIVISOR: u64 = 6;

#[derive(Default)]
pub(crate) struct ProcessorMonitor(Mutex<Option<Sample>>);

#[derive(Clone, Copy)]
struct Sample {
    taken_at: Instant,
    idle_ticks: u64,
    total_ticks: u64,
}

fn read_sample() -> Option<Sample> {
    let text = std::fs::read_to_string("/proc/stat").ok()?;
    let ticks = text.split_whitespace().skip(1).take(TIME_COUNT).map(str::parse);
    let ticks: Vec<u64> = ticks.collect::<Result<_, _>>().ok()?;
    let idle_ticks = ticks.get(IDLE_INDEX..IDLE_INDEX + 2)?.iter().sum();
    Some(Sample { taken_at: Instant::now(), idle_ticks, total_ticks: ticks.iter().sum() })
}

impl ProcessorMonitor {
    /// Returns true if the host has just been partly idle. Each measurement serves one caller, so that
    /// the next one includes the load that this one adds.
    pub fn try_acquire(&self) -> bool {
        let mut last = self.0.lock();
        if last.is_some_and(|last| last.taken_at.elapsed() < MEASUREMENT_INTERVAL) {
            return false;
        }
        let old = std::mem::replace(&mut *last, read_sample());
        old.zip(*last).is_some_and(|(old, new)| {
            new.taken_at - old.taken_at < MEASUREMENT_INTERVAL * 4
                && new.idle_ticks.saturating_sub(old.idle_ticks) * MIN_IDLE_DIVISOR
                    >= new.total_ticks.saturating_sub(old.total_ticks)
        })
    }
}

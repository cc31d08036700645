//! The gate results that the list of runs shows. Each needs its run's whole report.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use maud::Markup;
use parking_lot::Mutex;
use shadowtee_capture::RunId;
use shadowtee_cluster::Run;
use shadowtee_config::CompareConfig;

/// Only an agent's late report of drops changes the results of an ended run, so they are read this rarely.
const LIFETIME: Duration = Duration::from_mins(5);

struct Entry {
    run: Run,
    compare: CompareConfig,
    created_at: Instant,
    result: Markup,
}

#[derive(Default)]
pub struct GateCache(Mutex<HashMap<RunId, Entry>>);

impl GateCache {
    /// Returns nothing if `run`, its acceptances or `compare` have changed since the result was stored.
    pub fn find_result(&self, run: &Run, compare: &CompareConfig) -> Option<Markup> {
        let mut entries = self.0.lock();
        entries.retain(|_, entry| entry.created_at.elapsed() < LIFETIME);
        let entry = entries.get(&run.id).filter(|it| it.run == *run && it.compare == *compare)?;
        Some(entry.result.clone())
    }

    /// Stores nothing for a run that is running.
    pub fn store_result(&self, run: Run, compare: CompareConfig, result: Markup) {
        if !run.is_running() {
            self.0
                .lock()
                .insert(run.id, Entry { run, compare, created_at: Instant::now(), result });
        }
    }
}

//! Chooses each session's generation, and starts and drains the engines.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use shadowtee_capture::{GenerationId, Timestamp};
use shadowtee_cluster::{Generation, Run};
use tokio::sync::SetOnce;

use crate::ReplayError;
use crate::context::RunContext;
use crate::engine::Engine;
use crate::session::{GenerationLease, Session};

struct Entry {
    generation: Option<Generation>,
    timestamp: Timestamp,
    lease: GenerationLease,
    engine: Rc<SetOnce<Rc<Engine>>>,
}

/// Returns the generations that `run` can use. Fails if it has a database but no generation.
pub(crate) fn filter_generations(
    run: &Run,
    catalog: &[Generation],
) -> Result<Vec<Generation>, ReplayError> {
    if run.spec.database.is_none() {
        return Ok(Vec::new());
    }
    let is_usable = |generation: &&Generation| generation.fingerprint == run.policy.fingerprint;
    let generations: Vec<_> = catalog.iter().filter(is_usable).cloned().collect();
    if generations.is_empty() { Err(ReplayError::NoGeneration) } else { Ok(generations) }
}

/// Returns the newest generation of `catalog` that precedes `timestamp`, or else the oldest.
pub(crate) fn select_generation<'a>(
    catalog: impl Iterator<Item = &'a Generation> + Clone,
    timestamp: Timestamp,
) -> Option<&'a Generation> {
    let get_timestamp = |generation: &&Generation| generation.timestamp;
    let preceding = catalog.clone().filter(|generation| generation.timestamp <= timestamp);
    preceding.max_by_key(get_timestamp).or_else(|| catalog.min_by_key(get_timestamp))
}

pub(crate) struct Generations {
    context: Rc<RunContext>,
    entries: RefCell<BTreeMap<Option<GenerationId>, Entry>>,
}

impl Generations {
    pub fn new(context: Rc<RunContext>) -> Self {
        Self { context, entries: RefCell::default() }
    }

    /// Creates a session on `generation`, and starts that engine if it is not running. Also
    /// returns the timestamp of the session's snapshot.
    ///
    /// With `may_use_older`, the session does not wait for the start if an older one is ready.
    pub fn create_session(
        &self,
        generation: Option<&Generation>,
        started_at: Timestamp,
        may_use_older: bool,
    ) -> (Session, Timestamp) {
        let id = generation.map(|generation| generation.id);
        let mut entries = self.entries.borrow_mut();
        entries.entry(id).or_insert_with(|| self.start_engine(generation.cloned(), started_at));
        let preferred = &entries[&id];
        let ready_entries = entries.values().filter(|entry| {
            may_use_older && entry.engine.initialized() && entry.timestamp <= preferred.timestamp
        });
        let entry = ready_entries.max_by_key(|entry| entry.timestamp).unwrap_or(preferred);
        (Session::new(entry.lease.clone(), started_at, entry.timestamp), entry.timestamp)
    }

    /// Waits until the engine of `session` is ready. A failed start fails the partition.
    pub async fn get_engine(&self, session: &Session) -> Rc<Engine> {
        let engine = self.entries.borrow()[&*session.generation].engine.clone();
        engine.wait().await.clone()
    }

    /// Returns the generation of `session`, or `None` for a service without a database.
    pub fn get_generation(&self, session: &Session) -> Option<Generation> {
        self.entries.borrow()[&*session.generation].generation.clone()
    }

    /// Returns the engines that have started, oldest first.
    pub fn get_ready_engines(&self) -> Vec<Rc<Engine>> {
        let entries = self.entries.borrow();
        entries.values().filter_map(|entry| entry.engine.get().cloned()).collect()
    }

    /// Returns the newest generation that is ready. New sessions never use an older one.
    pub fn get_newest_ready(&self) -> Option<GenerationId> {
        let entries = self.entries.borrow();
        let ready_entries = entries.values().filter(|entry| entry.engine.initialized());
        *ready_entries.max_by_key(|entry| entry.timestamp)?.lease
    }

    /// Omits a generation that is still starting, since the quota status is then an older one's.
    pub fn get_generation_ids(&self) -> Vec<GenerationId> {
        let entries = self.entries.borrow();
        let ready_entries = entries.values().filter(|entry| entry.engine.initialized());
        ready_entries.filter_map(|entry| *entry.lease).collect()
    }

    /// Fails if a generation that is still starting has left `catalog`, because its files are being removed.
    pub fn check_starting(&self, catalog: &[Generation]) -> Result<(), ReplayError> {
        let entries = self.entries.borrow();
        let starting = entries.values().filter(|entry| !entry.engine.initialized());
        let mut ids = starting.filter_map(|entry| *entry.lease);
        match ids.find(|&id| catalog.iter().all(|generation| generation.id != id)) {
            Some(generation) => Err(ReplayError::GenerationLost {
                generation,
                cause: "it expired as it started".into(),
            }),
            None => Ok(()),
        }
    }

    /// Discards the engines that have no session, and that a newer, ready one has replaced.
    pub fn remove_drained(&self) {
        let mut entries = self.entries.borrow_mut();
        let ready_entries = entries.values().filter(|entry| entry.engine.initialized());
        let newest_ready = ready_entries.map(|entry| entry.timestamp).max().unwrap_or_default();
        entries.retain(|id, entry| {
            let is_drained = entry.timestamp < newest_ready
                && Rc::strong_count(&entry.lease) == 1
                && entry.engine.initialized();
            if let (true, Some(id)) = (is_drained, id) {
                tracing::info!("generation {id} has drained");
            }
            !is_drained
        });
    }

    fn start_engine(&self, generation: Option<Generation>, started_at: Timestamp) -> Entry {
        let entry = Entry {
            generation: generation.clone(),
            timestamp: generation.as_ref().map_or(Timestamp(0), |generation| generation.timestamp),
            lease: Rc::new(generation.as_ref().map(|generation| generation.id)),
            engine: Rc::default(),
        };
        let (context, engine) = (self.context.clone(), entry.engine.clone());
        self.context.spawn(async move {
            let started = Engine::start(context, generation.as_ref(), started_at).await?;
            drop(engine.set(Rc::new(started)));
            generation
                .inspect(|generation| tracing::info!("generation {} is ready", generation.id));
            Ok(())
        });
        entry
    }
}
